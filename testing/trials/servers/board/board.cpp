// A message board: a thread for each connection, rooms behind one mutex, and a shared library. It has five planted bugs.
#include <arpa/inet.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <string_view>
#include <thread>

#include "codec.h"

struct Style {
  virtual ~Style() = default;
  virtual std::string apply(const std::string &text) = 0;
  long uses = 0;
};

struct Brackets : Style {
  std::string apply(const std::string &text) override { return "[" + text + "]" + std::to_string(uses); }
};

struct Post { long likes; std::string text; };
struct Room { std::vector<Post> posts; std::vector<int> poll; long count = 0; };

static std::mutex roomsLock;
static std::map<std::string, Room> rooms;

class Session {
  std::unique_ptr<Style> style;
  Style *current = nullptr;

  std::string inRoom(const std::vector<std::string> &words) {
    std::lock_guard<std::mutex> guard(roomsLock);
    const std::string &verb = words[0];
    Room &room = rooms[words[1]];
    if (verb == "COUNT") return std::to_string(++room.count);
    if (verb == "POST") return room.posts.push_back({0, words.at(2)}), std::to_string(room.posts.size());
    if (verb == "READ") return room.posts.at(std::stoul(words.at(2))).text;
    if (verb == "POLL") return room.poll = std::vector<int>(std::stoul(words.at(2)) % 64 + 1), "OK";
    if (verb == "PICK" && !room.poll.empty()) {
      // Planted: the choice may equal the size.
      size_t choice = std::stoul(words.at(2));
      if (choice > room.poll.size()) return "ERROR";
      room.poll[choice]++;
      return std::to_string(std::accumulate(room.poll.begin(), room.poll.end(), 0));
    }
    if (verb == "REPLY") {
      // Planted: the vector may move while the reference is held.
      Post &parent = room.posts.at(std::stoul(words.at(2)));
      room.posts.push_back({0, words.at(3)});
      parent.likes++;
      return "OK";
    }
    return "ERROR";
  }

  std::string execute(const std::vector<std::string> &words) {
    const std::string &verb = words.at(0), &argument = words.at(1);
    if (verb == "UNHEX") return unhex(argument);
    if (verb == "STYLE") {
      // Planted: the style that was turned off stays current.
      if (argument == "off") return style.reset(), "OK";
      style = std::make_unique<Brackets>();
      current = style.get();
      return "OK";
    }
    if (verb == "SAY") return current ? (current->uses++, current->apply(argument)) : argument;
    if (verb == "GREET") {
      // Planted: the view outlives the string that it shows.
      std::string_view name = argument;
      if (name[0] == '@') {
        std::string full = "the-honourable-member-" + argument.substr(1);
        name = full;
      }
      return std::string("hello ").append(name);
    }
    return inRoom(words);
  }

public:
  void run(int fd) {
    std::string pending;
    char buffer[1024];
    for (ssize_t got; (got = recv(fd, buffer, sizeof buffer, 0)) > 0;) {
      pending.append(buffer, got);
      for (size_t end; (end = pending.find('\n')) != std::string::npos; pending.erase(0, end + 1)) {
        std::string reply;
        try {
          reply = execute(split(pending.substr(0, end)));
        } catch (const std::exception &) {
          reply = "ERROR";
        }
        reply += '\n';
        send(fd, reply.data(), reply.size(), MSG_NOSIGNAL);
      }
    }
    close(fd);
  }
};

int main(int argc, char **argv) {
  sockaddr_in address{AF_INET, htons(std::stoi(argv[argc - 1])), {htonl(INADDR_LOOPBACK)}, {}};
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, reinterpret_cast<sockaddr *>(&address), sizeof address) || listen(listener, 64)) return perror("listen"), 1;
  for (;;) {
    int fd = accept(listener, nullptr, nullptr);
    if (fd >= 0) std::thread([fd] { Session().run(fd); }).detach();
  }
}
