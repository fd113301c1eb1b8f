#include "nbd/negotiation.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "base/probe.h"
#include "wire/export_name.h"

namespace catena::nbd {
namespace {

constexpr Duration kNegotiationTimeout = 30s;
// A gateway that has just started would refuse a valid credential.
constexpr Duration kCredentialTimeout = 10s;
constexpr Duration kCredentialPollInterval = 20ms;
constexpr std::size_t kMaxOptionSize = 16 * kKiB;
constexpr std::size_t kReceiveSize = 4 * kKiB;
constexpr std::size_t kMaxQueuedOutputBytes = 4 * kKiB;
constexpr std::size_t kMaxQuotedNameSize = 128;

template <typename Value>
std::optional<Value> take_integer(Buffer& data) {
  return data.take_value<BigEndian<Value>>().transform(&BigEndian<Value>::get);
}

// Removes a string with a 32-bit length prefix.
std::optional<std::string> take_string(Buffer& data) {
  const auto length = take_integer<std::uint32_t>(data);
  if (!length || *length > data.size() || *length > kMaxStringSize) {
    return std::nullopt;
  }
  return std::string(to_string_view(data.take_prefix(*length).get_bytes()));
}

// Returns the queries of a meta context option, or nullopt if they are malformed.
std::optional<std::vector<std::string>> parse_queries(Buffer data) {
  const auto query_count = take_integer<std::uint32_t>(data);
  if (!query_count) {
    return std::nullopt;
  }
  std::vector<std::string> queries;
  for (std::uint32_t index = 0; index < *query_count; ++index) {
    const auto query = take_string(data);
    if (!query) {
      return std::nullopt;
    }
    queries.push_back(*query);
  }
  return data.empty() ? std::optional(queries) : std::nullopt;
}

}  // namespace

Negotiation::Negotiation(const Context& context, FileDescriptor socket, ClientState state)
    : context_(context),
      stream_(context.loop, std::move(socket), *this),
      state_(std::move(state)),
      timeout_timer_(context.loop),
      transfer_timer_(context.loop) {
  state_.start_time = context_.loop.get_time();
  start_limits();
  stream_.write_copy(
      get_object_bytes(Greeting{.flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes}));
}

Negotiation::Negotiation(const Context& context, DetachedStream stream, ClientState state,
                         ExportRequest request)
    : context_(context),
      stream_(context.loop, std::move(stream), *this),
      state_(std::move(state)),
      has_client_flags_(true),
      timeout_timer_(context.loop),
      transfer_timer_(context.loop) {
  start_limits();
  look_up_export(std::move(request));
}

void Negotiation::start_limits() {
  stream_.limit_receive_size(kReceiveSize);
  timeout_timer_.start(
      std::max(state_.start_time + kNegotiationTimeout - context_.loop.get_time(), 0ns),
      [this] { context_.handler.remove_negotiation(this); });
}

void Negotiation::handle_input() {
  while (!is_waiting_ && stream_.get_queued_bytes() < kMaxQueuedOutputBytes) {
    if (!(has_client_flags_ ? read_option() : read_client_flags())) {
      return;
    }
  }
  stream_.pause_reading();
}

void Negotiation::handle_output_sent() {
  is_listing_ = is_listing_ && (is_waiting_ || stream_.get_queued_bytes() > 0);
  // Resuming reads more input, which must not accumulate behind unsent output.
  if (stream_.get_queued_bytes() < kMaxQueuedOutputBytes) {
    set_waiting(is_waiting_);
  }
}

void Negotiation::handle_close(const Error& /*reason*/) {
  context_.handler.remove_negotiation(this);
}

void Negotiation::set_waiting(bool is_waiting) {
  is_waiting_ = is_waiting;
  if (is_waiting) {
    stream_.pause_reading();
  } else {
    stream_.resume_reading();
  }
}

void Negotiation::close_connection() {
  is_waiting_ = true;
  stream_.close_after_flush();
}

bool Negotiation::read_client_flags() {
  auto input = stream_.read(sizeof(std::uint32_t));
  if (!input) {
    return false;
  }
  const std::uint32_t flags = take_integer<std::uint32_t>(*input).value();
  has_client_flags_ = true;
  state_.omits_padding = (flags & kHandshakeNoZeroes) != 0;
  if ((flags & ~std::uint32_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes}) != 0) {
    close_connection();
  }
  return true;
}

bool Negotiation::read_option() {
  if (!option_header_) {
    auto input = stream_.read(sizeof(OptionHeader));
    if (!input) {
      return false;
    }
    option_header_ = input->take_value<OptionHeader>();
  }
  const OptionHeader header = option_header_.value();
  const std::uint32_t length = header.length.get();
  if (header.magic.get() != kOptionMagic) {
    close_connection();
    return true;
  }
  if (length > kMaxOptionSize) {
    send_error(header.option.get(), OptionReplyType::kTooBig,
               fmt::format("option length={} exceeds the limit of {}", length, kMaxOptionSize));
    close_connection();
    return true;
  }
  auto data = length == 0 ? Buffer() : stream_.read(length);
  if (!data) {
    return false;
  }
  option_header_.reset();
  handle_option(header.option.get(), *std::move(data));
  return true;
}

bool Negotiation::authenticate_client() {
  if (!state_.principal && stream_.get_ssl() != nullptr) {
    state_.principal =
        context_.authenticator.identify_client(stream_.get_ssl(), offered_principal_);
    if (state_.principal) {
      state_.identity.set_tenant(state_.principal->credential.tenant());
      state_.identity.set_credential(state_.principal->credential.identity());
      if (!is_identified(state_.identity)) {
        state_.identity.set_description(fmt::format("{} ({})", state_.identity.description(),
                                                    state_.principal->credential.identity()));
      }
    }
  }
  return !state_.requires_tls || state_.principal;
}

void Negotiation::handle_option(Option option, Buffer data) {
  const bool is_authenticated = authenticate_client();
  if (option == Option::kAbort) {
    send_reply(option, OptionReplyType::kAck);
    close_connection();
  } else if (!is_authenticated && stream_.get_ssl() != nullptr) {
    count_probe("nbd.unknown_credential");
    send_error(option, OptionReplyType::kPolicy, "the credential is unknown or revoked");
  } else if (!is_authenticated && option != Option::kStartTls) {
    send_error(option, OptionReplyType::kTlsRequired, "this address requires TLS");
  } else if (option == Option::kExportName || option == Option::kInfo || option == Option::kGo) {
    handle_export_option(option, std::move(data));
  } else if (option == Option::kListMetaContext || option == Option::kSetMetaContext) {
    handle_meta_context(option, std::move(data));
  } else if (option != Option::kStartTls && option != Option::kList &&
             option != Option::kStructuredReply) {
    send_error(option, OptionReplyType::kUnsupported,
               fmt::format("option={} is not supported", std::to_underlying(option)));
  } else if (!data.empty()) {
    send_error(option, OptionReplyType::kInvalid,
               fmt::format("option has length={}, expected 0", data.size()));
  } else if (option == Option::kStartTls) {
    handle_start_tls(context_.loop.get_time() + kCredentialTimeout);
  } else if (option == Option::kList) {
    handle_list();
  } else {
    state_.has_structured_replies = true;
    send_reply(option, OptionReplyType::kAck);
  }
}

// No other option is accepted before this one, so there is no negotiated state to reset.
void Negotiation::handle_start_tls(TimePoint credential_deadline) {
  if (!state_.requires_tls) {
    send_error(Option::kStartTls, OptionReplyType::kPolicy, "this address does not offer TLS");
  } else if (stream_.get_ssl() != nullptr) {
    send_error(Option::kStartTls, OptionReplyType::kInvalid, "TLS is already active");
  } else if (!context_.authenticator.has_received_credentials() &&
             context_.loop.get_time() < credential_deadline) {
    set_waiting(true);
    context_.loop.start_timer(kCredentialPollInterval, lifetime_.guard([this, credential_deadline] {
      set_waiting(false);
      handle_start_tls(credential_deadline);
    }));
  } else if (SslPointer ssl = context_.authenticator.create_ssl(offered_principal_)) {
    send_reply(Option::kStartTls, OptionReplyType::kAck);
    stream_.start_tls(std::move(ssl));
  } else {
    close_connection();
  }
}

void Negotiation::handle_list() {
  if (!context_.handler.has_listing_capacity(*this)) {
    send_error(Option::kList, OptionReplyType::kPolicy, "too many clients are listing volumes");
    return;
  }
  is_listing_ = true;
  set_waiting(true);
  context_.directory.list_volumes(
      get_tenant(), lifetime_.guard([this](Result<std::vector<proto::VolumeSpec>> volumes) {
        set_waiting(false);
        if (!volumes) {
          send_error(Option::kList, OptionReplyType::kPolicy, volumes.error().message);
          return;
        }
        for (const proto::VolumeSpec& volume : *volumes) {
          const std::string name = context_.directory.needs_pinned_name(volume, state_.identity)
                                       ? format_export_name(volume.name(), volume.id())
                                       : volume.name();
          const BigEndian length(static_cast<std::uint32_t>(name.size()));
          send_reply(Option::kList, OptionReplyType::kServer, get_object_bytes(length),
                     to_bytes(name));
        }
        send_reply(Option::kList, OptionReplyType::kAck);
      }));
}

void Negotiation::handle_meta_context(Option option, Buffer data) {
  const bool is_selection = option == Option::kSetMetaContext;
  if (is_selection) {
    state_.contexts = {};
  }
  const auto name = take_string(data);
  const auto queries = name ? parse_queries(std::move(data)) : std::nullopt;
  if (!name || !queries) {
    send_error(option, OptionReplyType::kInvalid, "the meta context queries are malformed");
    return;
  }
  if (is_selection && !state_.has_structured_replies) {
    send_error(option, OptionReplyType::kInvalid, "meta contexts require structured replies");
    return;
  }
  const auto is_bitmap_query = [](const std::string& query) { return query.starts_with("qemu:"); };
  if (!is_snapshot_name(*name) ||
      (!queries->empty() && std::ranges::none_of(*queries, is_bitmap_query))) {
    answer_meta_context(option, *name, *queries, {});
    return;
  }
  route_request({option, *name, *queries});
}

void Negotiation::answer_meta_context(Option option, const std::string& name,
                                      const std::vector<std::string>& queries,
                                      const std::vector<proto::VolumeSpec>& earlier_snapshots) {
  const bool is_listing = option == Option::kListMetaContext;
  const auto offer_context = [&](std::uint32_t id, std::string_view context) {
    if (!is_context_queried(queries, context, is_listing)) {
      return false;
    }
    send_reply(option, OptionReplyType::kMetaContext,
               get_object_bytes(BigEndian<std::uint32_t>(is_listing ? 0 : id)), to_bytes(context));
    return true;
  };
  MetaContexts contexts{name, offer_context(kAllocationContextId, kAllocationContext)};
  for (const proto::VolumeSpec& snapshot : earlier_snapshots) {
    if ((is_listing || contexts.since_snapshot_id == 0) &&
        offer_context(kDirtyBitmapContextId, std::string(kDirtyBitmapPrefix) +
                                                 parse_snapshot_name(snapshot.name()).snapshot)) {
      contexts.since_snapshot_id = snapshot.id();
    }
  }
  if (!is_listing) {
    state_.contexts = std::move(contexts);
  }
  send_reply(option, OptionReplyType::kAck);
}

void Negotiation::handle_export_option(Option option, Buffer data) {
  ExportRequest request{option};
  if (option == Option::kExportName) {
    request.name = to_string_view(data.get_bytes());
  } else {
    const auto name = take_string(data);
    const auto info_count = take_integer<std::uint16_t>(data);
    if (!name || !info_count || data.size() != *info_count * sizeof(InfoType)) {
      send_error(option, OptionReplyType::kInvalid, "the export request is malformed");
      return;
    }
    request.name = *name;
  }
  route_request(std::move(request));
}

void Negotiation::route_request(ExportRequest request) {
  if (context_.handler.is_export_local(request.name)) {
    look_up_export(std::move(request));
  } else {
    set_waiting(true);
    transfer_timer_.start(0ns, [this, request = std::move(request)]() mutable {
      context_.handler.transfer_negotiation(this, stream_.detach(), std::move(state_),
                                            std::move(request));
    });
  }
}

void Negotiation::look_up_export(ExportRequest request) {
  set_waiting(true);
  const ExportName name = parse_export_name(request.name);
  state_.identity.set_pinned_volume_id(name.volume_id);
  state_.identity.set_volume_name(name.volume_name);
  if (request.option == Option::kListMetaContext || request.option == Option::kSetMetaContext) {
    context_.directory.list_earlier_snapshots(
        name.volume_name, state_.identity,
        lifetime_.guard(
            [this, request = std::move(request)](Result<std::vector<proto::VolumeSpec>> snapshots) {
              set_waiting(false);
              if (snapshots) {
                answer_meta_context(request.option, request.name, request.queries, *snapshots);
              } else {
                answer_export_request(request, std::unexpected(std::move(snapshots.error())));
              }
            }));
    return;
  }
  context_.directory.find_volume(
      name.volume_name, state_.identity,
      lifetime_.guard([this, request = std::move(request)](Result<proto::VolumeSpec> volume) {
        set_waiting(false);
        answer_export_request(request, std::move(volume));
      }));
}

void Negotiation::answer_export_request(const ExportRequest& request,
                                        Result<proto::VolumeSpec> volume) {
  const Option option = request.option;
  // Another tenant's volume is indistinguishable from one that does not exist.
  if (volume && state_.principal && state_.principal->credential.tenant() != volume->tenant()) {
    volume = make_error(ErrorCode::kNotFound, "wrong tenant");
  }
  if (volume && option != Option::kInfo && !context_.handler.has_connection_capacity(*volume)) {
    volume = make_error(ErrorCode::kUnavailable,
                        "it, its tenant or the gateway has too many connections");
  }
  if (!volume) {
    const bool is_missing = volume.error().code == ErrorCode::kNotFound;
    send_error(
        option, is_missing ? OptionReplyType::kUnknownExport : OptionReplyType::kPolicy,
        fmt::format("volume '{}' {}", absl::CHexEscape(request.name.substr(0, kMaxQuotedNameSize)),
                    is_missing ? "does not exist" : "is unavailable: " + volume.error().message));
    return;
  }
  const ExportDescription description = describe_export(*volume);
  if (option == Option::kExportName) {
    static constexpr std::array<std::byte, kExportNamePaddingSize> kPadding{};
    stream_.write_copy(get_object_bytes(description));
    stream_.write_copy(state_.omits_padding ? ByteSpan() : kPadding);
  } else {
    const BlockSizeInfo sizes{
        .minimum = kSectorSize, .preferred = kBlockSize, .maximum = kMaxPayloadSize};
    send_reply(option, OptionReplyType::kInfo,
               get_object_bytes(ExportInfo{.description = description}));
    send_reply(option, OptionReplyType::kInfo, get_object_bytes(sizes));
    send_reply(option, OptionReplyType::kAck);
  }
  if (option != Option::kInfo) {
    if (state_.contexts.export_name != request.name) {
      state_.contexts = {};
    }
    context_.handler.start_transmission(this, stream_.detach(), std::move(state_), *volume);
  }
}

ExportDescription Negotiation::describe_export(const proto::VolumeSpec& volume) const {
  unsigned flags = kExportHasFlags | kExportSendCache;
  // Each unidentified connection is a client of its own, so only one of them could write.
  if (is_identified(state_.identity)) {
    flags |= kExportCanMultiConnection;
  }
  flags |= volume.is_read_only() ? kExportReadOnly
                                 : kExportSendFlush | kExportSendFua | kExportSendTrim |
                                       kExportSendWriteZeroes | kExportSendFastZero;
  flags |= state_.has_structured_replies ? kExportSendDontFragment : 0;
  return {volume.size_bytes(), static_cast<std::uint16_t>(flags)};
}

void Negotiation::send_reply(Option option, OptionReplyType type, ByteSpan first, ByteSpan second) {
  stream_.write_copy(get_object_bytes(
      OptionReplyHeader{.option = option,
                        .type = type,
                        .length = static_cast<std::uint32_t>(first.size() + second.size())}));
  stream_.write_copy(first);
  stream_.write_copy(second);
}

void Negotiation::send_error(Option option, OptionReplyType type, std::string_view message) {
  if (option == Option::kExportName) {
    close_connection();  // This option has no error reply.
  } else {
    send_reply(option, type, to_bytes(message));
  }
}

}  // namespace catena::nbd
