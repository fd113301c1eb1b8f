#pragma once

#include <memory>
#include <thread>

#include "io/uring_loop.h"

namespace catena {

// An event loop on its own thread, for work that blocks. It runs what was posted before it ends.
class BackgroundLoop {
 public:
  explicit BackgroundLoop(std::unique_ptr<UringLoop> loop)
      : loop_(std::move(loop)), thread_([this] { loop_->run(); }) {}
  BackgroundLoop(const BackgroundLoop&) = delete;
  BackgroundLoop& operator=(const BackgroundLoop&) = delete;
  ~BackgroundLoop() {
    loop_->post([this] { loop_->stop(); });
  }

  UringLoop& get() { return *loop_; }

 private:
  std::unique_ptr<UringLoop> loop_;
  std::jthread thread_;
};

}  // namespace catena
