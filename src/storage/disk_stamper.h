#pragma once

#include <cstdint>

#include "base/lifetime.h"
#include "store/store.h"
#include "wire/stamp.h"

namespace catena {

// A server's side of the freshness stamps (spec/freshness.pml). It checks the disk against the
// leader's record, and stores a new stamp once the replicas have changed.
class DiskStamper {
 public:
  class Host {
   public:
    virtual ~Host() = default;

    // Stores `verdict` in each replica that an earlier process has activated.
    virtual void lower_freshness(proto::Freshness verdict) = 0;
    virtual void store_stamp(const proto::DiskStamp& stamp, Callback on_durable) = 0;
  };

  DiskStamper(Store& store, Host& host, proto::DiskStamp stored_stamp);

  // Must precede the commands that came with `offer`. `change_count` rises with each mutation that
  // an old copy of the disk must not hide.
  void handle_offer(const proto::StampOffer& offer, std::uint64_t change_count);

  // Returns null until this process has made a stamp durable. An earlier one would be recorded
  // without a verdict, and then vouch for its own disk.
  [[nodiscard]] const proto::DiskStamp* find_echo() const {
    return has_stamped_ ? &stamp_ : nullptr;
  }
  // Returns whether the disk is fresh, and no other has taken its place since the start of `term`.
  // It then vouches even for a replica that it lacks.
  [[nodiscard]] bool is_current_since(std::uint64_t term) const {
    return verdict_ == proto::FRESH && !has_missed_stamp_ && !is_replaced_since(stamp_, term);
  }

 private:
  void start_stamp(const proto::StampOffer& offer);

  Store& store_;
  Host& host_;
  proto::DiskStamp stamp_;  // Durable.
  proto::Freshness verdict_ = proto::FRESH;
  std::uint64_t stamped_change_count_ = 0;
  bool has_stamped_ = false;
  bool has_missed_stamp_ = false;  // An offer has recorded a higher one than the disk had.
  bool is_stamping_ = false;
  Lifetime lifetime_;
};

}  // namespace catena
