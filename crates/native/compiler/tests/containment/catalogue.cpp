// A threaded server on the standard containers, with a planted bug. A line is "add N", "remove N" or "list".
// A "!" after it trips the bug, once the work is done and the lock is released.
#include <netinet/in.h>
#include <unistd.h>

#include <cstdio>
#include <iostream>
#include <list>
#include <map>
#include <mutex>
#include <sstream>
#include <string>
#include <thread>
#include <unordered_map>
#include <vector>

extern "C" {
#include "cordon_runtime.h"
}

namespace {

std::mutex mutex;
std::map<int, std::string> sorted;
std::unordered_map<std::string, int> hashed;
std::list<std::string> recent;
std::string verb;
std::vector<char> old(24);

std::string nameOf(int number) { return "a name that is too long to be stored inline " + std::to_string(number); }

std::string answer(const std::string &line) {
  std::lock_guard<std::mutex> guard(mutex);
  std::istringstream words(line);
  int count = 0;
  words >> verb >> count;
  std::cerr << verb << ' ' << count << "\n" << std::flush;
  for (int step = 0; step < count; step++) {
    int number = (step * 7919 + count) % 1009;
    if (verb == "add" && sorted.emplace(number, nameOf(number)).second) {
      hashed[nameOf(number)] = number;
      recent.push_front(nameOf(number));
      recent.splice(recent.end(), recent, recent.begin());
    } else if (verb == "remove" && sorted.erase(number)) {
      hashed.erase(nameOf(number));
      recent.pop_front();
    }
  }
  std::string all;
  for (auto &[number, name] : sorted) all += std::to_string(hashed.at(name) + number) + ",";
  for (auto &name : recent) all += name.substr(44) + ";";
  std::ostringstream text;
  text << all << sorted.size() << "\n";
  return text.str();
}

__attribute__((noinline)) void serve(int client) {
  char buffer[64];
  for (ssize_t length; (length = read(client, buffer, sizeof buffer)) > 0;) {
    std::string line(buffer, length), text = answer(line);
    if (line.find('!') != std::string::npos) *(volatile char *)(old.data() + old.size()) = 1; // NOLINT
    if (send(client, text.data(), text.size(), MSG_NOSIGNAL) < 0) break;
  }
  close(client);
}

} // namespace

int main() { // NOLINT(bugprone-exception-escape)
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  socklen_t bytes = sizeof address;
  if (bind(listener, (sockaddr *)&address, bytes) || getsockname(listener, (sockaddr *)&address, &bytes)) return 1;
  listen(listener, 64);
  cordon_contain_enable(true);
  cordon_arm(nullptr, 0, true);
  printf("%d\n", ntohs(address.sin_port));
  (void)fflush(stdout);
  for (;;) std::thread(serve, accept(listener, nullptr, nullptr)).detach();
}
