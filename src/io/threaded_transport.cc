#include "io/threaded_transport.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/assign_or_return.h"
#include "base/block.h"
#include "base/lifetime.h"

namespace catena {
namespace {

constexpr std::size_t kMaxPendingInputBytes = 8 * kMiB;
constexpr std::size_t kMessageOverheadBytes = 128;

using LinkKey = std::pair<NodeId, Lane>;

struct LinkState {
  bool is_connected = false;
  std::size_t queued_bytes = 0;

  bool operator==(const LinkState&) const = default;
};

using LinkStates = absl::flat_hash_map<LinkKey, LinkState>;

struct InputLimit {
  std::size_t max_bytes = 0;
  std::size_t request_count = 0;               // Calls of limit_input whose duration has not ended.
  std::atomic<std::size_t> pending_bytes = 0;  // The owner's thread subtracts what it handles.
};

// Passes the callbacks of one iteration of `source` to `target`, in order and with one wakeup.
class CallbackChannel {
 public:
  CallbackChannel(UringLoop& source, UringLoop& target, Lifetime& lifetime)
      : source_(source), target_(target), lifetime_(lifetime) {}

  void push(Callback callback) {
    if (callbacks_.empty()) {
      source_.defer(lifetime_.guard([this] { flush(); }));
    }
    callbacks_.push_back(std::move(callback));
  }

  void flush() {
    if (callbacks_.empty()) {
      return;
    }
    target_.post(lifetime_.guard([callbacks = std::exchange(callbacks_, {})]() mutable {
      for (Callback& callback : callbacks) {
        callback();
      }
    }));
  }

 private:
  UringLoop& source_;
  UringLoop& target_;
  Lifetime& lifetime_;
  std::vector<Callback> callbacks_;
};

// The Transport functions run on the owner's thread, and the TransportHandler functions on the I/O
// thread.
class ThreadedTransport final : public Transport, private TransportHandler {
 public:
  ThreadedTransport(UringLoop& loop, std::unique_ptr<UringLoop> io_loop,
                    std::unique_ptr<Transport> inner)
      : loop_(loop),
        io_loop_(std::move(io_loop)),
        inner_(std::move(inner)),
        requests_(loop, *io_loop_, lifetime_),
        events_(*io_loop_, loop, lifetime_),
        thread_([this](const std::stop_token& stop_token) { run_io_thread(stop_token); }) {}

  void set_handler(TransportHandler* handler) override { handler_ = handler; }

  void set_address(NodeId peer, std::string_view address) override {
    requests_.push(
        [this, peer, address = std::string(address)] { inner_->set_address(peer, address); });
  }

  void send(NodeId peer, Lane lane, MessageType type, ByteSpan header, const Buffer& first,
            const Buffer& second) override {
    std::string body(to_string_view(header));
    body.append(to_string_view(first.get_bytes())).append(to_string_view(second.get_bytes()));
    requests_.push([this, peer, lane, type, body = std::move(body)] {
      inner_->send(peer, lane, type, to_bytes(body));
    });
  }

  bool connect(NodeId peer, Lane lane) override {
    requests_.push([this, peer, lane] { publish_link(peer, lane, inner_->connect(peer, lane)); });
    return links_[{peer, lane}].is_connected;
  }

  void disconnect(NodeId peer) override {
    requests_.push([this, peer] {
      inner_->disconnect(peer);
      for (std::uint8_t lane = 0; lane < kLaneCount; ++lane) {
        publish_link(peer, Lane{lane}, false);
      }
    });
  }

  [[nodiscard]] std::size_t get_queued_bytes(NodeId peer, Lane lane) const override {
    const auto link = links_.find({peer, lane});
    return link == links_.end() ? 0 : link->second.queued_bytes;
  }

  // Times a callback that passes through the I/O thread and queues behind the received messages.
  Duration measure_receive_delay() override {
    const TimePoint now = loop_.get_time();
    if (!probe_time_) {
      probe_time_ = now;
      requests_.push([this] {
        events_.push([this] {
          probe_duration_ = loop_.get_time() - std::exchange(probe_time_, {}).value();
        });
      });
    }
    return std::max(probe_duration_, now - *probe_time_);
  }

  void limit_input(NodeId peer, Lane lane, std::size_t max_bytes, Duration duration) override {
    requests_.push([this, peer, lane, max_bytes, duration] {
      InputLimit& limit = input_limits_[{peer, lane}];
      limit.max_bytes = max_bytes;
      ++limit.request_count;
      io_loop_->start_timer(duration, [&limit] { --limit.request_count; });
    });
  }

 private:
  void run_io_thread(const std::stop_token& stop_token) {
    stop_token_ = stop_token;
    const std::stop_callback stop_loop(stop_token, [this] { io_loop_->stop(); });
    inner_->set_handler(this);
    io_loop_->run();
    inner_.reset();  // Its buffers belong to this thread.
  }

  void handle_message(NodeId sender, Lane lane, MessageType type, Buffer body) override {
    const auto entry = input_limits_.find(LinkKey{sender, lane});
    InputLimit* limit = entry == input_limits_.end() ? nullptr : &entry->second;
    if (limit != nullptr) {
      if (limit->request_count > 0 && limit->pending_bytes >= limit->max_bytes) {
        return;
      }
      limit->pending_bytes += body.size() + kMessageOverheadBytes;
    }
    reserve_input(body.size() + kMessageOverheadBytes);
    publish_link(sender, lane, true);
    events_.push(
        [this, sender, lane, type, limit, bytes = std::string(to_string_view(body.get_bytes()))] {
          if (handler_ != nullptr) {
            handler_->handle_message(sender, lane, type, Buffer::copy_from(to_bytes(bytes)));
          }
          release_input(bytes.size() + kMessageOverheadBytes);
          if (limit != nullptr) {
            limit->pending_bytes -= bytes.size() + kMessageOverheadBytes;
          }
        });
  }

  void handle_connection_closed(NodeId peer, Lane lane) override {
    publish_link(peer, lane, false);
    events_.push([this, peer, lane] {
      if (handler_ != nullptr) {
        handler_->handle_connection_closed(peer, lane);
      }
    });
  }

  void publish_link(NodeId peer, Lane lane, bool is_connected) {
    const LinkState state{is_connected, inner_->get_queued_bytes(peer, lane)};
    if (std::exchange(published_links_[{peer, lane}], state) != state) {
      events_.push([this, peer, lane, state] { links_[{peer, lane}] = state; });
    }
  }

  // Blocks the I/O thread while the owner is behind, so that TCP slows the senders down (I8).
  void reserve_input(std::size_t byte_count) {
    std::unique_lock lock(input_mutex_);
    if (pending_input_bytes_ >= kMaxPendingInputBytes) {
      events_.flush();
      input_condition_.wait(lock, stop_token_,
                            [this] { return pending_input_bytes_ < kMaxPendingInputBytes / 2; });
    }
    pending_input_bytes_ += byte_count;
  }

  void release_input(std::size_t byte_count) {
    const std::scoped_lock lock(input_mutex_);
    const bool was_above_limit = pending_input_bytes_ >= kMaxPendingInputBytes / 2;
    pending_input_bytes_ -= byte_count;
    if (was_above_limit && pending_input_bytes_ < kMaxPendingInputBytes / 2) {
      input_condition_.notify_one();
    }
  }

  Lifetime lifetime_;

  // Of the owner's thread.
  UringLoop& loop_;
  TransportHandler* handler_ = nullptr;
  LinkStates links_;
  std::optional<TimePoint> probe_time_;
  Duration probe_duration_{};

  // Of the I/O thread.
  std::unique_ptr<UringLoop> io_loop_;
  std::unique_ptr<Transport> inner_;
  LinkStates published_links_;
  absl::node_hash_map<LinkKey, InputLimit> input_limits_;  // Never erased.
  std::stop_token stop_token_;

  CallbackChannel requests_;  // To the I/O thread.
  CallbackChannel events_;    // To the owner's thread.
  std::mutex input_mutex_;
  std::condition_variable_any input_condition_;
  std::size_t pending_input_bytes_ = 0;  // Guarded by input_mutex_.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_threaded_transport(UringLoop& loop,
                                                             const TransportFactory& factory) {
  CATENA_ASSIGN_OR_RETURN(auto io_loop, UringLoop::create());
  CATENA_ASSIGN_OR_RETURN(auto inner, factory(*io_loop));
  return std::make_unique<ThreadedTransport>(loop, std::move(io_loop), std::move(inner));
}

}  // namespace catena
