#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/journal.h"
#include "store/overlay_snapshot.h"
#include "store/store_state.h"

namespace catena {

// Writes checkpoints in the background, so that the log before them can be reused. The pages are
// frozen while they are written; commits meanwhile enter the overlays.
//
// Small groups fill the log mostly with padding and inline data. If their entries are small beside
// the checkpoint, they are appended to it as an increment instead. Recovery replays an increment
// like the log, so it changes nothing about pages or their locations.
class CheckpointWriter {
 public:
  CheckpointWriter(StoreState& state, Journal& journal);

  // Counts work that recovery would have to repeat: 1 for a map entry, and 2 more for a record.
  void add_replay_work(std::uint64_t work) { replay_work_ += work; }
  void request_full_checkpoint();
  void make_progress();
  // The limit falls as a checkpoint approaches. That keeps the checkpoint short, and with it the
  // additional log that a crash during the checkpoint leaves to replay.
  [[nodiscard]] std::uint64_t get_dirty_page_limit() const;

 private:
  enum class Phase : std::uint8_t {
    kIdle,
    kWritingPages,
    kEncoding,
    kWritingRemainder,
    kWaitingForLog,
    kCommitting,
  };

  // A map as it was when the checkpoint started.
  struct MapSnapshot {
    std::shared_ptr<BlockMap> map;
    std::shared_ptr<OverlaySnapshot> overlay;  // Null if nothing remains to encode.
  };

  [[nodiscard]] bool is_due() const;
  void start();
  void start_full_checkpoint();
  void extend_increment(ByteSpan entries);
  void add_padding();
  bool encode_map();
  void encode_overlay(MapSnapshot& snapshot);
  void encode_pages(const BlockMap& map);
  bool encode_mapped_blocks();
  void finish_encoding();
  void write_chunk();
  void commit();

  StoreState& state_;
  Journal& journal_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t replay_work_ = 0;

  // All entries in the log since the last checkpoint or increment started, unless they are too
  // many.
  std::optional<EntryEncoder> increment_;
  std::uint64_t max_checkpoint_size_ = 0;  // With its increments.
  bool is_increment_ = false;              // Whether an increment is being written.

  Superblock next_superblock_;
  std::vector<MapSnapshot> maps_;
  std::size_t map_index_ = 0;
  std::uint32_t page_key_ = 0;
  std::size_t word_index_ = 0;
  EntryEncoder encoder_;
  std::size_t written_size_ = 0;  // Of the bytes in `encoder_`.
  bool is_writing_ = false;
};

// Restores `state` from a checkpoint, which may be empty.
Status restore_checkpoint(StoreState& state, const Buffer& checkpoint);

}  // namespace catena
