#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace catena {

// Starts a thread that receives no signals, so that the event loop's thread receives them all.
template <typename Function>
std::jthread start_background_thread(Function function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  std::jthread thread(std::move(function));
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace catena
