#pragma once

#include <cstddef>
#include <cstdint>

namespace catena::config {

// Where a volume is in the leader's work. Only ChainTable::set_phase changes it.
//
//   new volume -> kCommitting -> kActivating -> kSettled -> kChanging -> kCommitting
//                                                  ^            |
//                                                  +- kRetrying <+
enum class VolumePhase : std::uint8_t {
  kCommitting,  // The record of the volume's last epoch is not committed yet.
  kActivating,  // It is committed, and some member has not confirmed that it serves.
  kSettled,     // The leader waits for nothing. Only then does the recovery scheduler decide.
  kChanging,    // VolumeState::change proposes the next epoch.
  kRetrying,    // A change was abandoned or refused. A sealed chain stays here until retry_time.
  kDeleting,
};
inline constexpr std::size_t kVolumePhaseCount = 6;

// Returns whether the last epoch is committed and no change runs.
constexpr bool is_between_changes(VolumePhase phase) {
  return phase == VolumePhase::kActivating || phase == VolumePhase::kSettled ||
         phase == VolumePhase::kRetrying;
}

constexpr bool is_valid_transition(VolumePhase from, VolumePhase to) {
  switch (from) {
    case VolumePhase::kCommitting:
      return to == VolumePhase::kActivating || to == VolumePhase::kDeleting;
    case VolumePhase::kChanging:
      return to == VolumePhase::kCommitting || to == VolumePhase::kRetrying ||
             to == VolumePhase::kDeleting;
    case VolumePhase::kDeleting:
      return false;
    default:
      // Even kCommitting may follow: a head reports a change that an earlier leader delegated.
      return true;
  }
}

}  // namespace catena::config
