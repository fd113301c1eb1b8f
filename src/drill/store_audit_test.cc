#include "drill/store_audit.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace catena::drill {
namespace {

nlohmann::json make_store(const std::string& server, VolumeId volume, const std::string& digest) {
  return {{"server", server},
          {"capacity_blocks", 8},
          {"used_blocks", 6},
          {"leaked_blocks", 1},
          {"misallocated_blocks", 0},
          {"damaged_blocks", 0},
          {"damaged_pages", 0},
          {"lost_ranges", 2},
          {"replicas", {{{"volume_id", std::uint64_t{volume}}, {"digest", digest}}}}};
}

TEST(StoreAuditTest, FindsLeakedMissingAndDivergedReplicas) {
  const StoreAudit audit =
      audit_stores({make_store("storage-1", 1, "aa"), make_store("storage-2", 1, "bb"),
                    make_store("storage-3", 2, "aa"), make_store("storage-4", 1, "aa")},
                   {{1, {"storage-1", "storage-2", "storage-3"}}});
  EXPECT_EQ(audit.leaked_block_count, 4);
  EXPECT_EQ(audit.damaged_block_count, 8);
  EXPECT_EQ(audit.leaked_replica_count, 2);
  EXPECT_EQ(audit.missing_replica_count, 1);
  EXPECT_EQ(audit.diverged_volume_count, 1);
  EXPECT_EQ(audit.lowest_free_fraction, 0.25);
}

}  // namespace
}  // namespace catena::drill
