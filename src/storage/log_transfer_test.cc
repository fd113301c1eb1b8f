#include "chain/log_transfer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "storage/testing/scripted_chain.h"
#include "wire/rollback.h"

namespace catena {
namespace {

class MockHost : public ReplicaHost {
 public:
  MOCK_METHOD(void, start_ticks, (VolumeId), (override));
  MOCK_METHOD(proto::ServerReports&, get_reports, (), (override));
  MOCK_METHOD(void, report_status, (VolumeId), (override));
};

TEST(LogFetcherTest, InterruptedFetchPastARollbackLeavesNoDivergentReplica) {
  ScriptedChain chain(1);
  const NodeId self = ScriptedChain::get_node(1);
  const NodeId source = ScriptedChain::get_node(2);
  sim::Process process(chain.get_network(), self);
  MockHost host;
  ChainContext context{
      self, 400ms, false, process.get_loop(), process.get_transport(), chain.get_store(0), host};
  ReplicaLog log(context.store, ScriptedChain::kVolume);
  proto::Prepare prepare;
  prepare.set_epoch(3);
  prepare.set_previous_epoch(2);
  prepare.set_base_index(20);
  prepare.set_last_index(21);
  prepare.set_source(std::to_underlying(source));
  proto::Rollback& rollback = *prepare.add_rollbacks();
  rollback.set_epoch(2);
  rollback.set_previous_epoch(1);
  rollback.set_last_index(10);

  LogFetcher fetcher(context, log, prepare,
                     [](const Status&) { ADD_FAILURE() << "the fetch ended without index=21"; });
  SessionTable::Encoding encoding;
  const Buffer sessions = Buffer::copy_from(SessionTable().encode(encoding));
  fetcher.handle_reply(source, {ScriptedChain::kVolume, 3, sessions.size()}, sessions);

  EXPECT_EQ(log.get_commit_index(), 20);
  EXPECT_EQ(log.get_prepared_epoch(), 0);
  EXPECT_FALSE(is_divergent(log.get_position(), prepare.rollbacks()));
}

}  // namespace
}  // namespace catena
