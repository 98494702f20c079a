"""A server whose sockets a library reads is never armed while it runs.

Trigger: Debian's libevent waits for the clients, and reads their requests.
Control: the exploit changes a neighbouring block, for which the server says "ok".
A server that starts after the signature stops the exploit.
Before the fix: the running server served it, while its status said that it was armed.
"""

from rig.names import LISTENING, names_fleet, signatures
from rig.program import wait_for
from rig.servers import Server
from rig.verdict import expect, fixed_bug

CALLBACKS = """
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/listener.h>
static void on_input(struct bufferevent *client, void *unused) {
    char request[256] = "", *volatile name = malloc(24), *volatile role = strcpy(malloc(24), "guest");
    bufferevent_read(client, request, sizeof request - 1);
    strcpy(name, request); /* The planted bug. */
    bufferevent_write(client, strcmp(role, "guest") ? "ok" : "no", 2);
}
static void on_end(struct bufferevent *client, short what, void *unused) { bufferevent_free(client); }
static void on_client(struct evconnlistener *listener, int socket, struct sockaddr *from, int bytes, void *base) {
    struct bufferevent *client = bufferevent_socket_new(base, socket, BEV_OPT_CLOSE_ON_FREE);
    bufferevent_setcb(client, on_input, 0, on_end, 0);
    bufferevent_enable(client, EV_READ);
}
"""
LOOP = """
    struct event_base *base = event_base_new();
    evutil_make_socket_nonblocking(listener);
    evconnlistener_new(base, on_client, base, 0, 0, listener);
    return event_base_dispatch(base);
}
"""
EXPLOIT = b"x" * 150


@fixed_bug("cc-1", needs=["libevent-dev"])
def case():
    fleet, folder = names_fleet(CALLBACKS + LISTENING + LOOP, ["-levent"])
    running = Server(host := fleet.hosts[0], folder)
    assert running.serves(EXPLOIT) and not running.serves(b"ada")
    fleet.confirm(EXPLOIT)
    wait_for(lambda: signatures(host) == [1])
    assert not Server(host, folder).serves(EXPLOIT)
    expect(not running.serves(EXPLOIT), "the running server stops the first exploit after its signature")
