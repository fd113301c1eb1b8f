#pragma once

#include <cstdint>

#include "flow/credit_controller.h"

namespace catena {

constexpr bool is_small_request(std::uint64_t byte_count) { return byte_count <= 32 * kKiB; }

// One volume's use of its credit in a gateway, for all of its connections together.
// `request_bytes` is always the size of a whole guest request, and `cost` that of one fragment.
class VolumeCredit {
 public:
  // `controller` is that of the gateway thread.
  explicit VolumeCredit(CreditController& controller) : controller_(controller) {}

  // A guest request counts from its arrival until its completion.
  void add_request(std::uint64_t request_bytes, TimePoint now);
  void remove_request(std::uint64_t request_bytes, TimePoint now);

  // Returns whether a fragment may start. The next report tells the chain of a refusal.
  bool try_admit(bool is_write, std::uint64_t request_bytes);
  // Returns a multiple of kBlockSize.
  [[nodiscard]] std::uint64_t get_fragment_size(bool is_write) const;
  void add_fragment(std::uint64_t request_bytes, std::uint64_t cost) {
    get_sent_cost(request_bytes) += cost;
  }
  void remove_fragment(std::uint64_t request_bytes, std::uint64_t cost) {
    get_sent_cost(request_bytes) -= cost;
  }

  // Returns the report for a message that is sent now.
  LoadReport take_report(std::uint64_t cost, TimePoint now);
  void set_chain_credit(bool is_write, FlowCredit credit) {
    (is_write ? write_credit_ : read_credit_) = credit;
  }
  // Takes the latency of a fragment that no fault has delayed.
  void record_latency(std::uint64_t request_bytes, Duration latency, TimePoint now);

 private:
  static constexpr FlowCredit kInitialCredit{.heavy_kib = 256, .burst_kib = 1024};

  [[nodiscard]] bool is_heavy() const;
  [[nodiscard]] LoadLevel get_level() const;
  [[nodiscard]] std::uint64_t get_credit(bool is_write) const;
  std::uint64_t& get_sent_cost(std::uint64_t request_bytes) {
    return is_small_request(request_bytes) ? sent_small_cost_ : sent_large_cost_;
  }
  void update_busy_time(TimePoint now);

  CreditController& controller_;
  LoadMeter::VolumeState meter_state_;
  FlowCredit read_credit_ = kInitialCredit;
  FlowCredit write_credit_ = kInitialCredit;

  std::uint64_t outstanding_cost_ = 0;
  std::uint64_t sent_small_cost_ = 0;
  std::uint64_t sent_large_cost_ = 0;
  bool has_waited_ = false;
  Duration busy_time_{};  // Rises while the outstanding cost is high, and otherwise falls.
  TimePoint update_time_;

  Duration unreported_latency_{};
  TimePoint latency_time_;
};

}  // namespace catena
