#include "admin/api_routes.h"

#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <limits>

#include "admin/message_json.h"

namespace catena {
namespace {

using google::protobuf::FieldDescriptor;
using testing::HasSubstr;

void fill_fields(google::protobuf::Message& message) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
      reflection.SetUInt64(&message, field, std::numeric_limits<std::uint64_t>::max() - index);
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_BOOL) {
      reflection.SetBool(&message, field, true);
    } else if (field->is_repeated()) {
      reflection.AddString(&message, field, "../a b?c=d&e%2F\"\né" + field->name());
    } else {
      reflection.SetString(&message, field, "../a b?c=d&e%2F\"\né" + field->name());
    }
  }
}

TEST(ApiRoutesTest, EveryOperationSurvivesEncodingWithEmptyAndAwkwardFields) {
  const auto& descriptor = *admin::Request::descriptor()->oneof_decl(0);
  ASSERT_EQ(descriptor.field_count(), get_api_routes().size());
  for (int index = 0; index < 2 * descriptor.field_count(); ++index) {
    admin::Request request;
    auto* operation =
        admin::Request::GetReflection()->MutableMessage(&request, descriptor.field(index / 2));
    if (index % 2 == 1) {
      fill_fields(*operation);
    }
    const Result<admin::Request> decoded = decode_api_request(encode_api_request(request));
    ASSERT_TRUE(decoded) << decoded.error().message;
    EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(*decoded, request))
        << decoded->DebugString() << request.DebugString();
  }
}

TEST(ApiRoutesTest, UnsetFieldsAreNotSentSoThatAnOlderLeaderAcceptsTheRequest) {
  admin::Request request;
  request.mutable_update_volume()->set_name("v");
  request.mutable_update_volume()->set_iops_limit(0);
  EXPECT_EQ(encode_api_request(request).body, R"({"iops_limit":0})");
}

TEST(ApiRoutesTest, BadRequestNamesTheCause) {
  const std::vector<std::pair<HttpRequest, std::string>> cases{
      {{"GET", "/v2/status"}, "/v2/status"},
      {{"DELETE", "/v1/status"}, "DELETE"},
      {{"GET", "/v1/volumes?limit=many"}, "limit"},
      {{"GET", "/v1/volumes?colour=%"}, "colour"},
      {{"POST", "/v1/volumes", {}, R"({"size": 1})"}, "size"},
      {{"POST", "/v1/volumes", {}, R"({"size_bytes": -1})"}, "-1"},
      {{"POST", "/v1/volumes", {}, R"({"size_bytes": 1.5})"}, "1.5"},
      {{"POST", "/v1/volumes", {}, "{"}, "JSON"},
      {{"POST", "/v1/volumes", {}, R"({"name": ["a", "b"]})"}, "name"},
      {{"POST", "/v1/servers/skip", {}, R"({"servers": [["storage-1"]]})"}, "JSON"},
      {{"POST",
        "/v1/volumes",
        {},
        R"({"name":)" + std::string(30000, '[') + std::string(30000, ']') + "}"},
       "JSON"},
  };
  for (const auto& [request, expected] : cases) {
    const Result<admin::Request> decoded = decode_api_request(request);
    ASSERT_FALSE(decoded) << expected;
    EXPECT_THAT(decoded.error().message, HasSubstr(expected));
  }
}

TEST(ApiRoutesTest, JsonHasNumbersDefaultsAndNulls) {
  admin::Response response;
  response.mutable_status()->mutable_space()->set_capacity_bytes((1ULL << 60U) + 1);
  const Json status = Json::parse(encode_api_response(response, "*/*").body);
  EXPECT_EQ(status["space"]["capacity_bytes"], (1ULL << 60U) + 1);
  EXPECT_EQ(status["volumes"]["healthy"], 0);
  EXPECT_TRUE(status["recovery"].at("heal_deadline").is_null());
}

TEST(ApiRoutesTest, EveryErrorCodeSurvivesEncoding) {
  for (std::uint8_t value = 0; value <= std::to_underlying(ErrorCode::kIo); ++value) {
    const Error error = decode_api_response(encode_api_error({ErrorCode{value}, "why"})).error();
    EXPECT_EQ(error.code, ErrorCode{value});
    EXPECT_EQ(error.message, "why");
  }
}

}  // namespace
}  // namespace catena
