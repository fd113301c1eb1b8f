#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/error.h"

// liburing.h defines macros such as BLOCK_SIZE, so it stays out of the headers.
struct io_uring;
struct io_uring_sqe;

namespace catena {

// An io_uring instance with an unbounded submission queue. It belongs to the first thread that
// calls `enter`.
class Ring {
 public:
  struct Event {
    std::uint64_t id;
    int result;
    bool has_more;  // The request stays active.
  };

  static Result<std::unique_ptr<Ring>> create();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  ~Ring();

  void queue_request(const io_uring_sqe& request, std::uint64_t id);
  // Submits the queued requests and waits for an event, for at most `timeout` if there is one.
  // Fails on a thread other than the owner.
  Status enter(std::optional<Duration> timeout);
  // Returns without a system call whether `enter` would find an event.
  [[nodiscard]] bool has_events() const;
  [[nodiscard]] bool has_queued_requests() const { return !queued_requests_.empty(); }
  std::optional<Event> take_event();

 private:
  explicit Ring(std::unique_ptr<io_uring> ring);

  Status fill_submission_queue();

  std::unique_ptr<io_uring> ring_;
  std::vector<io_uring_sqe> queued_requests_;
  bool is_enabled_ = false;
};

}  // namespace catena
