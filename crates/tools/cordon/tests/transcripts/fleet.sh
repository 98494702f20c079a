# A small fleet for the transcripts, made as docs/operating.md makes one, in a folder of its own.
source=$PWD
cd "$(mktemp -d)"

# found IP SERVICE [SETTING]...: eight hosts, and the operators alice, bob, carol and viewer.
found() {
    local ip=$1 service=$2 n name
    shift 2
    cp -r "$source/services/$service" .
    [ ! -e $service/Makefile ] || make -C $service CC="cordon cc"
    for name in alice bob carol viewer; do cordon keygen operator $name.key >$name.card; done
    {
        printf '%s\n' 'operators = ["alice.card", "bob.card", "carol.card"]' 'viewers = ["viewer.card"]'
        printf '%s\n' 'committee = 4' 'round_trip = "20ms"' "services = [\"$service\"]" "$@"
        for n in {0..7}; do
            cordon keygen host host$n/keys >host$n.card
            printf '[[hosts]]\ncard = "host%s.card"\naddress = "%s:740%s"\n' $n "$ip" $n
            # The odd hosts are the committee.
            printf 'datacenter = "dc%s"\neligible = %s\n' $((n / 2)) "$( ((n % 2)) && echo true || echo false)"
        done
    } >inventory.toml
    cordon roster create inventory.toml --key alice.key --out .
    for name in bob carol viewer; do sed "s/alice.key/$name.key/" operator.toml >$name.toml; done
    for n in {0..7}; do
        sed 's|/etc/cordon/|../|; s|/var/lib/cordon/||; s|/run/cordon/||' agent.toml >host$n/agent.toml
    done
}

start() { for n; do cordon agent --config host$n/agent.toml 2>>host$n/log & pid[$n]=$!; done; }
stop() { for n; do kill ${pid[$n]}; wait ${pid[$n]} || true; done; }
settle() { cordon status --wait "$@" >status || { cat status; false; }; }
fails() { if "$@"; then echo "should have failed: $*"; false; fi; }
# eventually COMMAND...: waits for it to succeed. The limit only keeps a failure from hanging.
eventually() { local end=$((SECONDS + 120)); until "$@"; do ((SECONDS < end)) || return; sleep 0.1; done; }
get() { curl -sS --unix-socket host$1/api.sock http://host$2; echo; }
# post HOST SERVICE check|detections FILE
post() { curl -sS --unix-socket host$1/api.sock --data-binary @$4 http://host/v1/services/$2/$3; echo; }
