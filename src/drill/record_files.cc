#include "drill/record_files.h"

#include <zlib.h>

#include <array>
#include <memory>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "bench/serialization.h"

template <>
struct nlohmann::adl_serializer<catena::admin::ClusterStatus> {
  static void to_json(json& output, const catena::admin::ClusterStatus& status) {
    const std::string bytes = status.SerializeAsString();
    output = json::binary({bytes.begin(), bytes.end()});
  }
  static void from_json(const json& input, catena::admin::ClusterStatus& status) {
    if (!status.ParseFromArray(input.get_binary().data(),
                               static_cast<int>(input.get_binary().size()))) {
      throw std::invalid_argument("it holds an invalid cluster status");
    }
  }
};

template <typename Tag>
struct nlohmann::adl_serializer<catena::TaggedInteger<Tag>> {
  static void to_json(json& output, std::uint64_t value) { output = value; }
  static void from_json(const json& input, catena::TaggedInteger<Tag>& value) {
    value = input.get<std::uint64_t>();
  }
};

namespace catena::drill {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeSet, prefix, count, working_set_size, nbd_uris, request_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClientState, cluster_id, shard, shard_count, volumes, models)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WrittenBlocks, window, counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadRecord, shard, shard_count, volumes, targets, rate,
                                   read_fraction, origin, has_history, is_read_back, report,
                                   missed_blocks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StatusSample, seconds, status, lowest_free_fraction,
                                   unreachable_target_count, down_count, inactive_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProbeSample, seconds, latency_seconds, is_answered,
                                                has_retry_after, is_stale)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Rejoin, server, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, zone_bytes, zone_peak, rack_peak, server_peak)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Observations, statuses, probes, traffic, lowest_free_fraction,
                                   lowest_free_fraction_after_copy, new_copy_count,
                                   chain_change_count, request_count, shed_request_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ZoneRecord, scenario, targets, target_bytes, origin,
                                                initial_status, initial_chains, observations,
                                                removed_servers, chains, rejoins)

namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

Status save_document(const std::filesystem::path& path, const char* kind, json content) {
  const std::vector<std::uint8_t> bytes =
      json::to_cbor({{"kind", kind}, {"version", kFormatVersion}, {"content", std::move(content)}});
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  gzFile file = gzopen(temporary_path.c_str(), "wbe");
  if (file == nullptr) {
    return make_file_error("create", temporary_path);
  }
  const bool is_written = gzfwrite(bytes.data(), bytes.size(), 1, file) == 1;
  if (gzclose(file) != Z_OK || !is_written) {
    return make_file_error("write", temporary_path);
  }
  return rename_file_durably(temporary_path, path);
}

// Also accepts a file that is not compressed.
Result<std::string> read_compressed_file(const std::filesystem::path& path) {
  gzFile file = gzopen(path.c_str(), "rbe");
  if (file == nullptr) {
    return make_file_error("open", path);
  }
  std::string bytes;
  std::array<char, 64 * kKiB> buffer{};
  int size = 0;
  while ((size = gzread(file, buffer.data(), buffer.size())) > 0) {
    bytes.append(buffer.data(), size);
  }
  if (gzclose(file) != Z_OK || size < 0) {
    return make_error(ErrorCode::kCorruption,
                      "cannot read '{}': it is truncated, damaged or not a file", path.string());
  }
  return bytes;
}

// Passes the kind and the content to `consume`, which returns whether it accepts the kind.
Status load_document(const std::filesystem::path& path,
                     const std::function<bool(const std::string& kind, json& content)>& consume) {
  CATENA_ASSIGN_OR_RETURN(const std::string bytes, read_compressed_file(path));
  try {
    json document =
        bytes.starts_with('[')
            ? json{{"kind", "fsck"}, {"version", kFormatVersion}, {"content", json::parse(bytes)}}
            : json::from_cbor(bytes);
    if (document.at("version") == kFormatVersion &&
        consume(document.at("kind"), document.at("content"))) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' has kind {} and version {}, which this step does not accept",
                      path.string(), document["kind"].dump(), document["version"].dump());
  } catch (const std::exception& error) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a file of a drill: {}",
                      path.string(), error.what());
  }
}

}  // namespace

Status save_file(const std::filesystem::path& path, const ClientState& state) {
  return save_document(path, "state", state);
}

Status save_file(const std::filesystem::path& path, const LoadRecord& record) {
  return save_document(path, "load", record);
}

Status save_file(const std::filesystem::path& path, const ZoneRecord& record) {
  return save_document(path, "zone", record);
}

Result<ClientState> load_client_state(const std::filesystem::path& path) {
  ClientState state;
  CATENA_RETURN_IF_ERROR(load_document(path, [&](const std::string& kind, const json& content) {
    if (kind == "state") {
      content.get_to(state);
    }
    return kind == "state";
  }));
  return state;
}

Status load_run_file(const std::filesystem::path& path, RunFiles& files) {
  return load_document(path, [&](const std::string& kind, json& content) {
    if (kind == "zone") {
      files.zones.push_back(content.get<ZoneRecord>());
    } else if (kind == "load") {
      files.loads.push_back(content.get<LoadRecord>());
    } else if (kind == "fsck") {
      std::ranges::move(content, std::back_inserter(files.stores));
    } else {
      return false;
    }
    return true;
  });
}

Origin get_origin() {
  const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(wall_time);
  return {seconds.count(), BootClock::now() - (wall_time - seconds)};
}

}  // namespace catena::drill
