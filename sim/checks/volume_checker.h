#pragma once

#include <map>
#include <optional>
#include <string>

#include "gateway/attachment.h"
#include "sim/checks/history.h"
#include "sim/checks/ownership_checker.h"

namespace catena::sim {

// Checks what the guests of one volume observe: linearizable sectors (I2) and ownership.
class VolumeChecker {
 public:
  VolumeChecker(std::string name, std::uint64_t sector_count)
      : name_(std::move(name)), sector_count_(sector_count), history_(sector_count) {}

  // Returns the checker of a clone of the present content. No operation may be pending.
  [[nodiscard]] VolumeChecker make_clone(std::string name) const {
    VolumeChecker clone(std::move(name), sector_count_);
    clone.content_name_ = content_name_;
    clone.history_ = history_;
    return clone;
  }

  // Unlike the volume's name in the cluster, it is never reused.
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_sector_count() const { return sector_count_; }

  Tick start_write(ClientNumber client, Interval sectors, bool is_zeroing);
  // Returns the bytes that `write` stores, which identify it and each sector.
  [[nodiscard]] Buffer make_content(Tick write, Interval sectors) const;
  void finish_write(Tick write, Interval sectors, IoStatus status);

  // A revert has committed, and each sector holds what the write in `values` has stored there.
  void restore_values(const std::vector<Tick>& values) { history_.restore_values(values); }

  Tick start_read(ClientNumber client);
  // Takes the result of a read or of an allocation query.
  void finish_read(Tick read, Interval sectors, const IoResult& result);

  // Allows EIO for `blocks`, each until a write of the whole block is acknowledged.
  void set_lost_blocks(const IntervalSet& blocks);
  // Exempts `blocks` from `set_lost_blocks` for as long as a replica has them.
  void set_recoverable_blocks(IntervalSet blocks) { recoverable_blocks_ = std::move(blocks); }
  // Returns those of `set_lost_blocks` that are neither recoverable nor overwritten yet.
  [[nodiscard]] IntervalSet get_lost_blocks() const;
  // Returns whether `operation` on `sectors` may fail because a block is damaged on every copy.
  [[nodiscard]] bool may_meet_lost_block(Tick operation, Interval sectors) const;

  // The client's pending operations will not complete.
  void abandon_operations(ClientNumber client);
  // The client's unfinished writes may take effect again: it may be renewed or get a handover.
  void unfence_writes(ClientNumber client);

  OwnershipChecker& get_ownership() { return ownership_; }
  Tick take_tick() { return history_.take_tick(); }

 private:
  struct PendingWrite {
    ClientNumber client = 0;
    bool must_fail = false;
    Tick abandon_tick = 0;  // Nonzero once it has failed or was abandoned.
    bool is_final = false;  // It was refused, so it took effect before `abandon_tick` or never.
  };

  [[nodiscard]] std::uint64_t make_word(Tick write, std::uint64_t sector) const;
  void check_sector(Tick read, std::uint64_t sector, ByteSpan content);
  void check_value(Tick read, std::uint64_t sector, Tick value);

  std::string name_;
  std::string content_name_ = name_;  // Identifies its sectors, or those of the source of a clone.
  std::uint64_t sector_count_;
  History history_;
  std::map<std::uint64_t, std::optional<Tick>> lost_blocks_;  // To the end of their overwrite.
  IntervalSet recoverable_blocks_;
  std::map<Tick, PendingWrite> unacknowledged_writes_;
  std::map<Tick, ClientNumber> pending_reads_;
  OwnershipChecker ownership_;
};

}  // namespace catena::sim
