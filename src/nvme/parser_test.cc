#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <random>

#include "nvme/fuzz_harness.h"

namespace catena::nvme {
namespace {

using testing::ElementsAre;
using Stage = FuzzHarness::Stage;

Command make_command(IoOpcode opcode, std::uint32_t first_sector, std::uint32_t sector_count,
                     SglType type = SglType::kTransport) {
  return {.opcode = std::to_underlying(opcode),
          .namespace_id = kNamespaceId,
          .data = {.length = static_cast<std::uint32_t>(sector_count * kSectorSize), .type = type},
          .dword10 = first_sector,
          .dword12 = sector_count - 1};
}

std::string encode_write(std::uint32_t first_sector, std::string_view data) {
  return encode_pdu(
      PduType::kCommand,
      make_command(IoOpcode::kWrite, first_sector, data.size() / kSectorSize, SglType::kInCapsule),
      data);
}

std::string encode_data(std::uint32_t offset, std::string_view data, std::uint16_t tag = 0) {
  return encode_pdu(PduType::kHostData,
                    DataHeader{0, tag, offset, static_cast<std::uint32_t>(data.size())}, data);
}

std::string encode_deallocation(std::span<const DatasetRange> ranges) {
  return encode_pdu(PduType::kCommand,
                    Command{.opcode = std::to_underlying(IoOpcode::kManageDataset),
                            .namespace_id = kNamespaceId,
                            .data = {.length = static_cast<std::uint32_t>(ranges.size_bytes()),
                                     .type = SglType::kInCapsule},
                            .dword10 = static_cast<std::uint32_t>(ranges.size() - 1),
                            .dword11 = kDeallocateAttribute},
                    to_string_view(std::as_bytes(ranges)));
}

std::string encode_admin_command(AdminOpcode opcode, std::uint32_t dword10, std::uint32_t length) {
  return encode_pdu(PduType::kCommand, Command{.opcode = std::to_underlying(opcode),
                                               .namespace_id = kNamespaceId,
                                               .data = {.length = length},
                                               .dword10 = dword10});
}

class ParserTest : public testing::Test {
 protected:
  // Returns a word for each PDU of the answer.
  std::vector<std::string> send_input(Stage stage, std::string_view input) {
    std::vector<std::string> words;
    Buffer answer = Buffer::copy_from(to_bytes(harness_.send_input(stage, input)));
    while (const auto header = answer.take_value<CommonHeader>()) {
      Buffer body = answer.take_prefix(header->pdu_length - sizeof(CommonHeader));
      if (header->type == PduType::kResponse) {
        const StatusCode code = body.take_value<Completion>().value().get_code();
        words.push_back(fmt::format("status {:#x}", std::to_underlying(code)));
      } else if (header->type == PduType::kControllerTermination) {
        const FatalError error = body.take_value<Termination>().value().error;
        words.push_back(fmt::format("fatal {}", std::to_underlying(error)));
      } else {
        words.emplace_back(header->type == PduType::kTransferRequest ? "request" : "data");
      }
    }
    return words;
  }

  FuzzHarness harness_;
  const std::string sector_ = std::string(kSectorSize, 'x');
};

TEST_F(ParserTest, RequestedDataMayArriveInPiecesThatSplitSectors) {
  const std::string data = std::string(700, 'a') + std::string(836, 'b');
  EXPECT_THAT(
      send_input(Stage::kIoQueue,
                 encode_pdu(PduType::kCommand, make_command(IoOpcode::kWrite, 2, 3)) +
                     encode_data(0, data.substr(0, 100)) + encode_data(100, data.substr(100, 600)) +
                     encode_data(700, data.substr(700))),
      ElementsAre("request", "status 0x0"));
  EXPECT_EQ(harness_.get_volume().content.substr(2 * kSectorSize, data.size()), data);
}

TEST_F(ParserTest, DataThatWasNotRequestedEndsTheConnectionAndWritesNothing) {
  const std::string write = encode_pdu(PduType::kCommand, make_command(IoOpcode::kWrite, 0, 1));
  EXPECT_THAT(send_input(Stage::kIoQueue, encode_data(0, sector_)), ElementsAre("fatal 1"));
  EXPECT_THAT(send_input(Stage::kIoQueue, write + encode_data(0, sector_, 1)),
              ElementsAre("request", "fatal 1"));
  EXPECT_THAT(send_input(Stage::kIoQueue, write + encode_data(4, sector_)),
              ElementsAre("request", "fatal 4"));
  EXPECT_THAT(send_input(Stage::kIoQueue, write + encode_data(0, sector_ + sector_)),
              ElementsAre("request", "fatal 4"));
  EXPECT_EQ(harness_.get_volume().request_count, 0);
}

TEST_F(ParserTest, InvalidCommandFailsAndTheNextOneRuns) {
  Command overflow = make_command(IoOpcode::kWrite, UINT32_MAX, 1, SglType::kInCapsule);
  overflow.dword11 = UINT32_MAX;
  Command other_namespace = make_command(IoOpcode::kWrite, 0, 1, SglType::kInCapsule);
  other_namespace.namespace_id = 2;
  const std::vector<std::pair<std::string, std::string>> cases = {
      {encode_write(127, sector_ + sector_), "status 0x80"},
      {encode_pdu(PduType::kCommand, overflow, sector_), "status 0x80"},
      {encode_pdu(PduType::kCommand, other_namespace, sector_), "status 0xb"},
      {encode_pdu(PduType::kCommand, make_command(IoOpcode::kWrite, 0, 2, SglType::kInCapsule),
                  sector_),
       "status 0xf"},
      {encode_pdu(PduType::kCommand, make_command(IoOpcode::kRead, 0, 4096)), "status 0x2"},
      {encode_pdu(PduType::kCommand, make_command(IoOpcode{0x55}, 0, 1), sector_), "status 0x1"},
  };
  for (const auto& [input, expected_status] : cases) {
    EXPECT_THAT(send_input(Stage::kIoQueue, input + encode_write(1, sector_)),
                ElementsAre(expected_status, "status 0x0"));
  }
  EXPECT_EQ(harness_.get_volume().request_count, cases.size());
}

TEST_F(ParserTest, DeallocationClearsEachOfItsRanges) {
  const std::string zeroes(kSectorSize, '\0');
  std::string& content = harness_.get_volume().content;
  std::ranges::fill(content, 'x');
  EXPECT_THAT(send_input(Stage::kIoQueue, encode_deallocation(std::array<DatasetRange, 3>{
                                              {{0, 1, 0}, {0, 0, 1}, {0, 1, 2}}})),
              ElementsAre("status 0x0"));
  EXPECT_EQ(content.substr(0, 4 * kSectorSize), zeroes + sector_ + zeroes + sector_);
}

TEST_F(ParserTest, OversizedPduIsRefusedBeforeItsData) {
  const CommonHeader header{PduType::kCommand, 0, 72, 72, 72 + kMaxTransferSize + 4};
  EXPECT_THAT(send_input(Stage::kIoQueue, to_string_view(get_object_bytes(header))),
              ElementsAre("fatal 5"));
}

TEST_F(ParserTest, MoreCommandsThanTheQueueHoldsEndTheConnection) {
  std::string input;
  for (int count = 0; count < 9; ++count) {
    input += encode_pdu(PduType::kCommand, make_command(IoOpcode::kWrite, 0, 1));
  }
  const std::vector<std::string> answer = send_input(Stage::kIoQueue, input);
  EXPECT_EQ(std::ranges::count(answer, "request"), 8);
  EXPECT_EQ(answer.back(), "fatal 2");
}

TEST_F(ParserTest, InvalidParametersOfAdminCommandsAreRefused) {
  const auto send_command = [this](AdminOpcode opcode, std::uint32_t length,
                                   std::array<std::uint32_t, 3> dwords) {
    return send_input(Stage::kAdminQueue,
                      encode_pdu(PduType::kCommand, Command{.opcode = std::to_underlying(opcode),
                                                            .data = {.length = length},
                                                            .dword10 = dwords[0],
                                                            .dword11 = dwords[1],
                                                            .dword12 = dwords[2]}));
  };
  EXPECT_THAT(send_command(AdminOpcode::kIdentify, kIdentifySize, {6, 0, 0}),
              ElementsAre("data", "status 0x0"));
  EXPECT_THAT(send_command(AdminOpcode::kIdentify, kIdentifySize, {6, 2U << 24U, 0}),
              ElementsAre("status 0x2"));
  EXPECT_THAT(send_command(AdminOpcode::kGetLogPage, 4, {2, 0, 1}), ElementsAre("status 0x2"));
  EXPECT_THAT(send_command(AdminOpcode::kSetFeatures, 0, {7, 0xffff, 0}),
              ElementsAre("status 0x2"));
}

TEST_F(ParserTest, StepsOfTheHandshakeCannotBeSkipped) {
  EXPECT_THAT(send_input(Stage::kNew, harness_.encode_connect(0)), ElementsAre("fatal 2"));
  EXPECT_THAT(send_input(Stage::kInitialized, encode_write(0, sector_)), ElementsAre("status 0xc"));
  EXPECT_THAT(send_input(Stage::kInitialized, harness_.encode_connect(1)),
              ElementsAre("status 0x181"));
}

// tests/fuzz/nvme_fuzzer.cc does the same under the guidance of coverage.
TEST_F(ParserTest, MutatedInputGetsWellFormedAnswersAndLeaksNothing) {
  constexpr int kRunCount = 5000;
  const std::vector<std::pair<Stage, std::string>> seeds = {
      {Stage::kNew, encode_pdu(PduType::kConnectionRequest, ConnectionParameters())},
      {Stage::kInitialized, harness_.encode_connect(0)},
      {Stage::kAdminQueue, encode_admin_command(AdminOpcode::kIdentify, 1, kIdentifySize) +
                               encode_admin_command(AdminOpcode::kGetLogPage, 0x7f0002, 512) +
                               encode_admin_command(AdminOpcode::kSetFeatures, 7, 0) +
                               encode_admin_command(AdminOpcode::kRequestEvent, 0, 0)},
      {Stage::kIoQueue, encode_pdu(PduType::kCommand, make_command(IoOpcode::kWrite, 0, 1)) +
                            encode_data(0, sector_.substr(0, 8)) +
                            encode_data(8, sector_.substr(8))},
      {Stage::kIoQueue,
       encode_pdu(PduType::kCommand, make_command(IoOpcode::kRead, 1, 2)) +
           encode_deallocation(std::array<DatasetRange, 2>{{{0, 1, 0}, {0, 9, 4}}}) +
           encode_write(3, sector_)},
  };
  spdlog::set_level(spdlog::level::off);
  std::mt19937 random(1);  // NOLINT(*-msc*,*-random-generator-seed): every run is the same.
  std::set<std::string> words;
  for (int run = 0; run < kRunCount; ++run) {
    auto [stage, input] = seeds[run % seeds.size()];
    for (std::uint32_t count = 1 + (random() % 3); count > 0; --count) {
      input[random() % std::min<std::size_t>(input.size(), 300)] =
          static_cast<char>(random() % 2 == 0 ? random() : random() % 8);
    }
    const std::vector<std::string> answer = send_input(stage, input);
    words.insert(answer.begin(), answer.end());
  }
  EXPECT_THAT(words, testing::IsSupersetOf({"fatal 1", "fatal 2", "fatal 4", "fatal 5", "fatal 6",
                                            "status 0x0", "status 0x80", "status 0x182"}));
}

}  // namespace
}  // namespace catena::nvme
