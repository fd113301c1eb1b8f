#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/interval_set.h"
#include "io/stream.h"

namespace catena::nbd {

// The requests that a local client has sent on one connection and the gateway has not started. The
// client may have abandoned them without any sign. A position counts the bytes of the socket.
class Backlog {
 public:
  // `may_have_write` examines the input of the paused `stream`, to which it may add.
  Backlog(EventLoop& loop, const Stream& stream, std::function<bool()> may_have_write)
      : loop_(loop), stream_(stream), may_have_write_(std::move(may_have_write)) {}

  // `is_parsed`: every complete request among the received bytes has started.
  void handle_input_processed(bool is_parsed);
  void handle_output_sent() { progress_time_ = loop_.get_time(); }

  // A result of false is certain, except for input that has arrived in this iteration of the loop.
  [[nodiscard]] bool may_have_requests() const { return may_have_requests_; }
  // Returns the position after the last byte that the client has sent, or a higher one.
  std::uint64_t measure_end();

  // Each connection's bytes get the number of the measurement that first saw them. These numbers
  // order the requests of all connections of a client, so waiting for lower ones cannot deadlock.

  // Gives `number`, which must exceed all earlier ones, to the bytes that have none.
  void record_arrivals(std::uint64_t number);
  // Returns the number of the request whose header was read last, if it has one.
  std::optional<std::uint64_t> find_arrival_number() const;
  // Returns the position after the bytes with a number below `number`.
  [[nodiscard]] std::uint64_t find_end_before(std::uint64_t number) const;
  // Returns whether the `length` bytes that follow the last header certainly extend beyond `end`.
  [[nodiscard]] bool is_payload_beyond(std::uint64_t length, std::uint64_t end) const;
  // Records that all requests have started but the one whose header was read last.
  void mark_waiting_request();
  [[nodiscard]] std::uint64_t get_parsed_position() const { return parsed_position_; }

  // Returns whether no write to `ranges` before `end` can start any more. It may lower `end`.
  bool check_position(std::uint64_t& end, const IntervalSet& ranges);
  // Returns whether the next request must not write `range`, because another connection has
  // stopped waiting for it.
  [[nodiscard]] bool is_overtaken(Interval range) const {
    return parsed_position_ < overtaken_end_ && overtaken_ranges_.overlaps(range);
  }

 private:
  struct Arrival {
    std::uint64_t end = 0;
    std::uint64_t number = 0;
  };

  // With TLS, it may exceed the true position by the overhead of the buffered records.
  [[nodiscard]] std::uint64_t get_read_position() const;

  EventLoop& loop_;
  const Stream& stream_;
  std::function<bool()> may_have_write_;
  std::uint64_t parsed_position_ = 0;
  std::deque<Arrival> arrivals_;  // Ascending in both fields.
  std::uint64_t overtaken_end_ = 0;
  IntervalSet overtaken_ranges_;
  TimePoint progress_time_ = loop_.get_time();
  bool may_have_requests_ = true;
};

// Waits for what some backlogs held when they were added, and for nothing that is sent later.
class BacklogBarrier {
 public:
  void add_backlog(const std::shared_ptr<Backlog>& backlog);
  // Adds to the bytes of the volume whose writes the barrier waits for.
  void add_range(Interval range) { ranges_.add(range); }
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  bool check_passed();

 private:
  struct Entry {
    std::weak_ptr<Backlog> backlog;  // It expires when its connection stops reading requests.
    std::uint64_t end;
  };
  std::vector<Entry> entries_;
  IntervalSet ranges_;
};

}  // namespace catena::nbd
