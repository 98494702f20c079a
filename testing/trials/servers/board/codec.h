// The message board's shared library.
#pragma once
#include <string>
#include <vector>

std::string unhex(const std::string &text);
std::vector<std::string> split(const std::string &line);
