#include "chain/owner_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wire/nvme_export.h"

namespace catena {
namespace {

constexpr NodeId kFirstGateway = make_node_id(Role::kGateway, 0);
constexpr NodeId kSecondGateway = make_node_id(Role::kGateway, 1);

RecordTag make_write(std::uint64_t token, std::uint64_t number, std::uint64_t watermark = 0,
                     RecordKind kind = RecordKind::kWrite) {
  return {.session_token = token, .request_number = number, .watermark = watermark, .kind = kind};
}

class OwnerTableTest : public testing::Test {
 protected:
  // Every record also passes through the stored encoding.
  template <typename Tag>
  void apply(const Tag& tag) {
    Record record{.index = ++index_};
    set_tag(record, tag);
    table_.apply(record);
    OwnerTable::Encoding encoding;
    table_ = OwnerTable::decode(table_.encode(encoding)).value();
  }

  void end_sessions() { apply(OwnerTag{.kind = RecordKind::kEndSessions}); }

  std::uint64_t open_client(NodeId gateway = kFirstGateway) {
    apply(OwnerTag{.gateway = gateway, .kind = RecordKind::kOpenClient, .keeps_reader_list = 1});
    return table_.get_state().client_count;
  }

  void acquire_and_write(std::uint64_t client, NodeId gateway = kFirstGateway) {
    apply(OwnerTag{.session_token = client,
                   .number = client,
                   .gateway = gateway,
                   .kind = RecordKind::kAcquire});
    apply(make_write(client, 1));
  }

  void attach(NodeId gateway) {
    apply(OwnerTag{.number = table_.get_attachment_sequence() + 1,
                   .gateway = gateway,
                   .kind = RecordKind::kAttach});
  }

  // Its token is `client`, and its generation the number of sessions so far.
  void open_session(NodeId gateway, std::uint32_t client) {
    apply(table_.find_sessions()->make_session_tag(
        {.session_token = client, .gateway = gateway, .client = client}));
  }

  OwnerTable table_;
  LogIndex index_ = 0;
};

TEST_F(OwnerTableTest, ClientIsOutdatedByANewerWriterOrAWriteAfterItsFirstAccess) {
  end_sessions();
  const std::uint64_t older = open_client();
  const std::uint64_t writer = open_client();
  const std::uint64_t newer = open_client();
  EXPECT_FALSE(table_.is_outdated(newer, 0));

  acquire_and_write(writer);
  EXPECT_TRUE(table_.is_outdated(older, index_));
  EXPECT_FALSE(table_.is_outdated(writer, 0));
  EXPECT_TRUE(table_.is_outdated(newer, index_ - 1));
  EXPECT_FALSE(table_.is_outdated(newer, index_));
}

TEST_F(OwnerTableTest, HandoverToAnOlderClientRevivesNoOtherClient) {
  end_sessions();
  const std::uint64_t oldest = open_client();
  const std::uint64_t middle = open_client();
  acquire_and_write(open_client());
  acquire_and_write(oldest);
  EXPECT_FALSE(table_.is_outdated(oldest, 0));
  EXPECT_TRUE(table_.is_outdated(middle, index_));
}

TEST_F(OwnerTableTest, AttachChangesNothingOnTheOwnersGatewayAndOtherwiseOutdatesEveryClient) {
  end_sessions();
  const std::uint64_t owner = open_client();
  acquire_and_write(owner);
  const std::uint64_t waiting = open_client();
  const LogIndex handover_index = index_;

  attach(kFirstGateway);
  EXPECT_EQ(table_.get_state().owner.number, owner);
  EXPECT_FALSE(table_.is_outdated(waiting, index_));

  attach(kSecondGateway);
  EXPECT_EQ(table_.get_attachment_sequence(), 2);
  EXPECT_EQ(table_.get_state().owner.number, 0);
  EXPECT_TRUE(table_.is_outdated(owner, index_));
  EXPECT_TRUE(table_.is_outdated(waiting, index_));
  EXPECT_FALSE(table_.is_handover_valid(waiting, handover_index));
  EXPECT_TRUE(table_.has_applied(make_write(owner, 1)));
  const std::uint64_t booted = open_client();
  EXPECT_FALSE(table_.is_outdated(booted, index_));
}

TEST_F(OwnerTableTest, ReleaseOfAnotherClientKeepsTheOwner) {
  end_sessions();
  const std::uint64_t owner = open_client();
  acquire_and_write(owner);
  apply(OwnerTag{.number = open_client(), .gateway = kFirstGateway, .kind = RecordKind::kRelease});
  apply(OwnerTag{.number = owner, .gateway = kSecondGateway, .kind = RecordKind::kRelease});
  EXPECT_EQ(table_.get_state().owner.number, owner);
  EXPECT_EQ(table_.get_state().version, index_);
}

TEST_F(OwnerTableTest, RequestNumberIsNotConfusedWithTheOneAWindowEarlier) {
  end_sessions();
  apply(make_write(100, 2));
  EXPECT_FALSE(table_.has_applied(make_write(100, 1)));
  EXPECT_TRUE(table_.has_applied(make_write(100, 2)));
  EXPECT_FALSE(table_.has_applied(make_write(101, 2)));
  EXPECT_FALSE(table_.has_applied(make_write(100, 2 + kRequestWindow, 2)));

  apply(make_write(100, 3, 2));
  EXPECT_TRUE(table_.has_applied(make_write(100, 1)));
  EXPECT_FALSE(table_.has_applied(make_write(100, 2 + kRequestWindow, 2)));
}

TEST_F(OwnerTableTest, WritingSessionBecomesTheOwnerAndTheOthersKeepTheirOrder) {
  for (const std::uint32_t client : {11, 12, 13}) {
    open_session(kFirstGateway, client);
  }
  apply(make_write(12, 1, 0, RecordKind::kSessionWrite));
  end_sessions();

  EXPECT_EQ(table_.get_state().owner.number, 2);
  EXPECT_EQ(table_.get_state().owner.gateway, kFirstGateway);
  EXPECT_TRUE(table_.has_applied(make_write(12, 1)));
  EXPECT_TRUE(table_.is_outdated(table_.get_imported_number(kFirstGateway, 11, 1), index_));
  EXPECT_FALSE(table_.is_outdated(table_.get_imported_number(kFirstGateway, 13, 3), index_));
  EXPECT_TRUE(table_.is_outdated(open_client(), 0));
  EXPECT_EQ(table_.get_state().client_count, 4);
}

TEST_F(OwnerTableTest, AttachedSessionIsImportedWithTheGenerationThatItsGatewayDoesNotKnow) {
  open_session(kFirstGateway, 11);
  open_session(kSecondGateway, 12);
  apply(table_.find_sessions()->make_attach_tag(kFirstGateway, 1));
  end_sessions();

  EXPECT_EQ(table_.get_imported_number(kFirstGateway, 11, 1), table_.get_state().owner.number);
  EXPECT_TRUE(table_.is_outdated(table_.get_imported_number(kSecondGateway, 12, 2), index_));
  EXPECT_EQ(table_.get_attachment_sequence(), 1);
}

TEST_F(OwnerTableTest, ClosedWritingSessionLeavesNoOwner) {
  open_session(kFirstGateway, 11);
  apply(make_write(11, 1, 0, RecordKind::kSessionWrite));
  apply(RecordTag{.session_token = 11, .kind = RecordKind::kCloseSession});
  end_sessions();
  EXPECT_EQ(table_.get_state().owner.number, 0);
  EXPECT_FALSE(table_.is_outdated(table_.get_imported_number(kFirstGateway, 11, 1), 0));
}

TEST_F(OwnerTableTest, StatusNamesTheGatewaysOfReadersUntilAWriterOutdatesThem) {
  const auto get_readers = [this] {
    proto::ReplicaStatus status;
    table_.fill_status(status);
    EXPECT_FALSE(status.has_unlisted_readers());
    std::vector<NodeId> gateways;
    for (const std::uint32_t id : status.reader_gateways()) {
      gateways.push_back(NodeId{id});
    }
    return gateways;
  };
  end_sessions();
  EXPECT_EQ(get_readers(), std::vector<NodeId>());
  open_client();
  open_client();
  EXPECT_EQ(get_readers(), std::vector{kFirstGateway});
  open_client(kSecondGateway);
  open_client(kSecondGateway);
  EXPECT_EQ(get_readers(), (std::vector{kFirstGateway, kSecondGateway}));
  acquire_and_write(open_client());
  EXPECT_EQ(get_readers(), std::vector<NodeId>());
}

TEST_F(OwnerTableTest, ReadersBeyondTheLimitAreReportedUntilAWriterOutdatesThem) {
  const auto get_status = [this] {
    proto::ReplicaStatus status;
    table_.fill_status(status);
    return status;
  };
  end_sessions();
  for (std::uint32_t number = 1; number <= OwnerTable::kMaxReaderGatewayCount + 1; ++number) {
    EXPECT_FALSE(get_status().has_unlisted_readers());
    open_client(make_node_id(Role::kGateway, number));
  }
  EXPECT_EQ(get_status().reader_gateways_size(), OwnerTable::kMaxReaderGatewayCount);
  EXPECT_TRUE(get_status().has_unlisted_readers());
  acquire_and_write(open_client());
  EXPECT_EQ(get_status().reader_gateways_size(), 0);
  EXPECT_FALSE(get_status().has_unlisted_readers());
}

TEST_F(OwnerTableTest, StatusNamesTheGatewaysThatHaveOnlyExportsAsClients) {
  const auto open_export = [this](NodeId gateway) {
    apply(OwnerTag{.process_id = kExportProcessBit | 1,
                   .gateway = gateway,
                   .kind = RecordKind::kOpenClient,
                   .keeps_reader_list = 1});
  };
  end_sessions();
  open_client(kFirstGateway);
  open_export(kSecondGateway);
  open_export(kFirstGateway);
  proto::ReplicaStatus status;
  table_.fill_status(status);
  EXPECT_THAT(status.export_gateways(), testing::ElementsAre(std::to_underlying(kSecondGateway)));

  acquire_and_write(open_client());
  open_export(kFirstGateway);
  status.Clear();
  table_.fill_status(status);
  EXPECT_THAT(status.export_gateways(), testing::IsEmpty());
}

TEST_F(OwnerTableTest, ReadersOfFormat3KeepTheEncodingOfFormat3) {
  end_sessions();
  apply(OwnerTag{.gateway = kFirstGateway, .kind = RecordKind::kOpenClient});
  apply(OwnerTag{.gateway = kSecondGateway, .kind = RecordKind::kOpenClient});

  OwnerTable::Encoding encoding;
  EXPECT_EQ(table_.encode(encoding).size(), 208);
  proto::ReplicaStatus status;
  table_.fill_status(status);
  EXPECT_THAT(status.reader_gateways(), testing::ElementsAre(std::to_underlying(kSecondGateway)));
  EXPECT_TRUE(status.has_unlisted_readers());
  EXPECT_FALSE(status.is_reader_list_full());
}

TEST_F(OwnerTableTest, TruncatedEncodingIsRefused) {
  end_sessions();
  OwnerTable::Encoding encoding;
  const ByteSpan bytes = table_.encode(encoding);
  for (std::size_t size = sizeof(std::uint64_t); size < bytes.size(); ++size) {
    EXPECT_FALSE(OwnerTable::decode(bytes.first(size))) << "size=" << size;
  }
}

}  // namespace
}  // namespace catena
