#pragma once

#include <optional>
#include <string>

#include "base/lifetime.h"
#include "gateway/volume_directory.h"
#include "io/stream.h"
#include "nbd/authenticator.h"
#include "nbd/meta_contexts.h"
#include "nbd/protocol.h"

namespace catena::nbd {

// What a client has negotiated so far. May be passed to another thread.
struct ClientState {
  TimePoint start_time;  // Of the negotiation, on any thread.
  bool requires_tls = false;
  proto::ClientIdentity identity;
  std::optional<Principal> principal;  // Absent on a connection without TLS, which is trusted.
  bool omits_padding = false;
  bool has_structured_replies = false;
  MetaContexts contexts;  // In the transmission phase, empty unless they are of the chosen export.
};

// An option that names an export: kExportName, kInfo or kGo.
struct ExportRequest {
  Option option = Option::kGo;
  std::string name;
  std::vector<std::string> queries;  // Of a meta context option.
};

// One connection from the greeting until the client has chosen an export.
class Negotiation final : private StreamHandler {
 public:
  // Each function that takes the negotiation destroys it.
  class Handler {
   public:
    virtual ~Handler() = default;
    [[nodiscard]] virtual bool is_export_local(const std::string& name) const = 0;
    [[nodiscard]] virtual bool has_connection_capacity(const proto::VolumeSpec& volume) const = 0;
    [[nodiscard]] virtual bool has_listing_capacity(const Negotiation& negotiation) const = 0;
    // Continues the negotiation on the thread that serves the export.
    virtual void transfer_negotiation(Negotiation* negotiation, DetachedStream stream,
                                      ClientState state, ExportRequest request) = 0;
    virtual void start_transmission(Negotiation* negotiation, DetachedStream stream,
                                    ClientState state, const proto::VolumeSpec& volume) = 0;
    virtual void remove_negotiation(Negotiation* negotiation) = 0;
  };
  struct Context {
    UringLoop& loop;
    VolumeDirectory& directory;
    const Authenticator& authenticator;
    Handler& handler;
  };

  // Greets a new client.
  Negotiation(const Context& context, FileDescriptor socket, ClientState state);
  // Continues a transferred negotiation by answering `request`.
  Negotiation(const Context& context, DetachedStream stream, ClientState state,
              ExportRequest request);

  [[nodiscard]] const ClientState& get_state() const { return state_; }
  [[nodiscard]] TimePoint get_start_time() const { return state_.start_time; }
  // Returns the empty string for a client that may open every volume.
  [[nodiscard]] std::string get_tenant() const {
    return state_.principal ? state_.principal->credential.tenant() : "";
  }
  // Returns whether a list of volumes is being fetched or sent.
  [[nodiscard]] bool is_listing() const { return is_listing_; }

 private:
  void handle_input() override;
  void handle_output_sent() override;
  void handle_close(const Error& reason) override;

  void start_limits();
  // Each of these returns false if it needs more input.
  bool read_client_flags();
  bool read_option();

  bool authenticate_client();
  void handle_option(Option option, Buffer data);
  void handle_start_tls(TimePoint credential_deadline);
  void handle_list();
  void handle_meta_context(Option option, Buffer data);
  void answer_meta_context(Option option, const std::string& name,
                           const std::vector<std::string>& queries,
                           const std::vector<proto::VolumeSpec>& earlier_snapshots);
  void handle_export_option(Option option, Buffer data);
  // Continues on the thread that serves the export, since only that one has its cached record.
  void route_request(ExportRequest request);
  void look_up_export(ExportRequest request);
  void answer_export_request(const ExportRequest& request, Result<proto::VolumeSpec> volume);
  [[nodiscard]] ExportDescription describe_export(const proto::VolumeSpec& volume) const;

  void send_reply(Option option, OptionReplyType type, ByteSpan first = {}, ByteSpan second = {});
  void send_error(Option option, OptionReplyType type, std::string_view message);
  void close_connection();
  void set_waiting(bool is_waiting);

  Context context_;
  Stream stream_;
  ClientState state_;
  std::optional<Principal> offered_principal_;
  bool has_client_flags_ = false;
  bool is_listing_ = false;
  std::optional<OptionHeader> option_header_;  // Its data has not arrived yet.
  bool is_waiting_ = false;                    // For the directory, or for the stream to close.
  Timer timeout_timer_;
  Timer transfer_timer_;
  Lifetime lifetime_;
};

}  // namespace catena::nbd
