#pragma once
#include <chrono>
#include <cstdlib>
#include <fstream>
#include <string>
struct Knob {
  const char* name; double fallback; double value = fallback; std::chrono::steady_clock::time_point next{};
  double get() {
    static const char* path = std::getenv("KNOB_FILE");
    if (auto now = std::chrono::steady_clock::now(); now > next) {
      next = now + std::chrono::milliseconds(300);
      value = std::getenv(name) ? std::atof(std::getenv(name)) : fallback;
      if (path) { std::ifstream in(path); std::string k; double v; while (in >> k >> v) if (k == name) value = v; }
    }
    return value;
  }
};
#define KNOB(name, value) ([] { thread_local Knob k{#name, static_cast<double>(value)}; return k.get(); }())
