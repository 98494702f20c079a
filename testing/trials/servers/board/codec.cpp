#include "codec.h"

#include <array>
#include <sstream>

// Planted: nothing limits the text's length.
std::string unhex(const std::string &text) {
  std::array<char, 48> bytes{};
  size_t count = 0;
  for (size_t at = 0; at + 1 < text.size(); at += 2) bytes[count++] = static_cast<char>(std::stoi(text.substr(at, 2), nullptr, 16));
  return {bytes.data(), count};
}

std::vector<std::string> split(const std::string &line) {
  std::istringstream stream(line);
  std::vector<std::string> words;
  for (std::string word; stream >> word;) words.push_back(word);
  return words;
}
