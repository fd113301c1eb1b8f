#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "admin/command_support.h"
#include "admin/volume_options.h"
#include "base/assign_or_return.h"
#include "base/units.h"

namespace catena {
namespace {

constexpr const char* kNameHelp = "Name of the volume";

std::string format_member(const admin::ChainMemberInfo& member) {
  std::string text = member.server();
  if (member.state() != "full") {
    text += member.temporary() ? "(temporary)" : "(partial)";
  }
  return member.condition().empty() || member.condition() == "ok"
             ? text
             : fmt::format("{}({})", text, member.condition());
}

std::string format_chain(const admin::VolumeInfo& volume) {
  return absl::StrJoin(volume.chain(), " > ", [](std::string* text, const auto& member) {
    *text += format_member(member);
  });
}

std::string format_used_size(const admin::VolumeInfo& volume) {
  return volume.health() == kUnknownState ? "?" : format_size(volume.used_bytes());
}

std::string format_copy_count(const admin::VolumeInfo& volume) {
  return volume.health() == kUnknownState ? "?" : std::to_string(volume.copy_count());
}

std::string format_limits(const admin::VolumeInfo& volume) {
  std::vector<std::string> limits;
  if (volume.iops_limit() != 0) {
    limits.push_back(fmt::format("{} IOPS", volume.iops_limit()));
  }
  if (volume.bandwidth_limit() != 0) {
    limits.push_back(format_size(volume.bandwidth_limit()) + "/s");
  }
  if (limits.empty()) {
    return "none";
  }
  return fmt::format("{}, burst {} s", absl::StrJoin(limits, ", "), volume.burst_seconds());
}

std::string format_owner(const admin::VolumeInfo& volume) {
  if (volume.has_owner()) {
    return volume.owner().description();
  }
  return volume.health() == "unknown" ? "unknown" : "none";
}

std::string format_health(const admin::VolumeInfo& volume) {
  return volume.io_problem().empty() ? volume.health()
                                     : fmt::format("{} ({})", volume.health(), volume.io_problem());
}

void print_volume(const admin::Request& /*request*/, const admin::Response& response) {
  const admin::VolumeInfo& volume = response.volume();
  std::vector<TableRow> rows({
      {"Name:", volume.name()},
      {"Tenant:", volume.tenant()},
      {"Size:", fmt::format("{}{}, {} used{}", format_size(volume.size_bytes()),
                            volume.pending_size_bytes() == 0
                                ? ""
                                : fmt::format(" ({} once its chain works)",
                                              format_size(volume.pending_size_bytes())),
                            format_used_size(volume), volume.read_only() ? ", read-only" : "")},
      {"Health:",
       fmt::format("{}, reachable copies: {}", format_health(volume), format_copy_count(volume))},
      {"Chain:", fmt::format("{} (epoch {})", format_chain(volume), volume.epoch())},
      {"Retained:", join_names(volume.retained())},
      {"Limits:", format_limits(volume)},
      {"Attached:", join_names(volume.attached_gateways())},
      {"Owner:", format_owner(volume)},
  });
  if (volume.snapshot_count() != 0) {
    rows.push_back({"Snapshots:", fmt::format("{}, with {}", volume.snapshot_count(),
                                              format_size(volume.snapshot_bytes()))});
  }
  if (!volume.parent().empty()) {
    rows.push_back({"Parent:", volume.parent() + (volume.flattening() ? " (flattening)" : "")});
  }
  if (volume.deletion_protection()) {
    rows.push_back({"Protected:", "from deletion"});
  }
  std::set<std::string> labels;
  for (const auto& label : volume.labels()) {
    labels.insert(label.first + "=" + label.second);
  }
  if (!labels.empty()) {
    rows.push_back({"Labels:", absl::StrJoin(labels, ", ")});
  }
  print_warning(volume.warning());
  if (!volume.data_loss().empty()) {
    rows.push_back({"Data loss:", volume.data_loss()});
  }
  print_table(rows);
}

template <typename Request>
void add_label_options(const AdminCommand& command, Request* request) {
  command.app
      .add_option_function<std::vector<std::string>>(
          "--label",
          [=](const auto& labels) { request->mutable_labels()->Add(labels.begin(), labels.end()); },
          "Set a label; may be repeated")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  command.app.add_flag_function(
      "--protect,!--unprotect",
      [=](std::int64_t count) { request->set_deletion_protection(count > 0); },
      "Whether its deletion is refused, even with --force");
}

void add_create_command(CLI::App& group) {
  const AdminCommand command(group, "create", "Create thin volumes");
  auto* create = command.request->mutable_create_volume();
  command.add_argument("name", create->mutable_name(), kNameHelp);
  command
      .add_size_option(
          "--size", [=](std::uint64_t value) { create->set_size_bytes(value); },
          "Size, for example 20G")
      ->required();
  add_volume_count_option(command, create);
  command.app.add_option("--tenant", *create->mutable_tenant(), "Owner; \"default\" if omitted");
  add_limit_options(command, create);
  add_label_options(command, create);
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    const Duration timeout = get_creation_timeout(create->count());
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request, timeout));
    print_warning(response.created().warning());
    context.report(response,
                   fmt::format("Created {} ({})", format_names(create->name(), create->count()),
                               format_size(create->size_bytes())));
    return {};
  });
}

// An empty list for a mistyped tenant would read as "this tenant has no such volumes".
Status check_tenant_exists(AdminClient& client, const std::string& name) {
  admin::Request request;
  request.mutable_list_tenants();
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.read(request));
  if (std::ranges::count(response.tenant_list().tenants(), name, &admin::TenantInfo::name) == 0) {
    return make_error(ErrorCode::kNotFound, "tenant '{}' does not exist", name);
  }
  return {};
}

Status list_volumes(const CommandContext& context, admin::Request& request) {
  if (!request.list_volumes().tenant().empty()) {
    CATENA_RETURN_IF_ERROR(check_tenant_exists(context.client, request.list_volumes().tenant()));
  }
  JsonListPrinter json;
  std::vector<TableRow> rows{{"NAME", "TENANT", "SIZE", "USED", "HEALTH", "COPIES", "CHAIN"}};
  do {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.read(request));
    for (const admin::VolumeInfo& volume : response.volume_list().volumes()) {
      if (context.is_json) {
        json.add_element(volume);
      } else {
        rows.push_back({volume.name(), volume.tenant(), format_size(volume.size_bytes()),
                        format_used_size(volume), format_health(volume), format_copy_count(volume),
                        format_chain(volume)});
      }
    }
    request.mutable_list_volumes()->set_after_name(response.volume_list().next_after_name());
  } while (!request.list_volumes().after_name().empty());
  context.is_json ? json.print() : print_table(rows);
  return {};
}

void add_list_command(CLI::App& group) {
  const AdminCommand command(group, "list", "List volumes");
  auto* list = command.request->mutable_list_volumes();
  command.app.add_option("--tenant", *list->mutable_tenant(), "Only this tenant's volumes");
  command.app.add_option("--search", *list->mutable_search(), "A part of the name or the tenant");
  command.app.add_option("--label", *list->mutable_label(), "Only those with KEY=VALUE, or KEY");
  command.app.add_flag_callback(
      "--unhealthy", [=] { list->set_unhealthy_only(true); },
      "Only volumes that are not healthy, or whose I/O waits or fails");
  command.set_action(list_volumes);
}

void add_show_command(CLI::App& group) {
  const AdminCommand command(group, "show", "Show a volume and its chain");
  command.add_argument("name", command.request->mutable_show_volume()->mutable_name(), kNameHelp);
  command.set_printer(print_volume);
}

void add_resize_command(CLI::App& group) {
  const AdminCommand command(group, "resize", "Grow a volume, also while it is in use");
  auto* update = command.request->mutable_update_volume();
  command.add_argument("name", update->mutable_name(), kNameHelp);
  command
      .add_size_option(
          "size,--size", [=](std::uint64_t value) { update->set_size_bytes(value); }, "New size")
      ->required();
  command.app.add_flag_callback(
      "--reconnect", [=] { update->set_reconnect_clients(true); },
      "Close its NBD connections, so that a QEMU with reconnect-delay learns the new size");
  command.set_printer(print_volume);
}

void add_update_command(CLI::App& group) {
  const AdminCommand command(
      group, "update", "Set the limits, labels or protection of a volume, or make it read-only");
  auto* update = command.request->mutable_update_volume();
  command.add_argument("name", update->mutable_name(), kNameHelp);
  add_limit_options(command, update);
  add_label_options(command, update);
  command.app
      .add_option_function<std::vector<std::string>>(
          "--remove-label",
          [=](const auto& keys) { update->mutable_remove_labels()->Add(keys.begin(), keys.end()); },
          "Remove a label; may be repeated")
      ->type_name("KEY")
      ->allow_extra_args(false);
  command.set_printer(print_volume);
}

void add_rename_command(CLI::App& group) {
  const AdminCommand command(group, "rename", "Rename a volume that has no client");
  auto* rename = command.request->mutable_rename_volume();
  command.add_argument("name", rename->mutable_name(), kNameHelp);
  command.add_argument("new_name", rename->mutable_new_name(), "Its new name");
  command.set_printer([=](const auto&, const admin::Response& response) {
    fmt::print("Renamed volume {} to {}; its machines now need the export name {}:{}\n",
               rename->name(), rename->new_name(), rename->new_name(), response.volume().id());
  });
}

void add_delete_command(CLI::App& group) {
  const AdminCommand command(group, "delete", "Delete volumes with their data and snapshots");
  auto* deletion = command.request->mutable_delete_volume();
  command.add_argument("name", deletion->mutable_name(), kNameHelp);
  add_volume_count_option(command, deletion);
  command.app.add_flag_callback(
      "--force", [=] { deletion->set_force(true); }, "Also if an NBD client is connected");
  command.set_printer([=](const auto&, const admin::Response& response) {
    const std::uint64_t count = response.deleted().deleted_count();
    if (count >= deletion->count()) {
      fmt::print("Deleted {}\n", format_names(deletion->name(), deletion->count()));
    } else {
      fmt::print("Deleted {0}; the other {1} of {2}0 to {2}{3} did not exist\n",
                 format_count(count, "volume"), deletion->count() - count, deletion->name(),
                 deletion->count() - 1);
    }
  });
}

using OwnershipFormatter = std::string (*)(const admin::AttachVolumeRequest&,
                                           const admin::Response&);

// `request` is the operation of `command`.
void define_ownership_command(const AdminCommand& command, admin::AttachVolumeRequest* request,
                              OwnershipFormatter format_result) {
  command.add_argument("name", request->mutable_name(), kNameHelp);
  command.add_argument("gateway,--gateway", request->mutable_gateway(), "For example gateway-1");
  command.set_action([=](const CommandContext& context, admin::Request& change) -> Status {
    // With the id, a retry cannot reach a later volume of that name.
    admin::Request query;
    query.mutable_show_volume()->set_name(request->name());
    CATENA_ASSIGN_OR_RETURN(const admin::Response shown, context.client.call(query));
    request->set_volume_id(shown.volume().id());
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(change));
    context.report(response, format_result(*request, response));
    return {};
  });
}

std::string format_attachment(const admin::AttachVolumeRequest& request,
                              const admin::Response& response) {
  if (response.volume().has_owner()) {
    return fmt::format("Volume {} is owned by {}", request.name(),
                       response.volume().owner().description());
  }
  return fmt::format(
      "Volume {} has no owner, and its earlier clients are outdated; start the new one on {}",
      request.name(), request.gateway());
}

std::string format_handover(const admin::AttachVolumeRequest& request,
                            const admin::Response& response) {
  return fmt::format("The next write of {} on {} acquires volume {}", response.handover().client(),
                     request.gateway(), request.name());
}

void add_ownership_commands(CLI::App& group) {
  const AdminCommand attach(
      group, "attach",
      "Take a volume from an owner on another gateway, before booting its machine on this one");
  define_ownership_command(attach, attach.request->mutable_attach_volume(), format_attachment);
  const AdminCommand handover(
      group, "handover",
      "Let the next write of a gateway's newest client acquire a volume, as for a migration");
  define_ownership_command(handover, handover.request->mutable_hand_over_volume(), format_handover);
}

void print_explanation(const admin::Request& /*request*/, const admin::Response& response) {
  const admin::VolumeExplanation& explanation = response.explanation();
  const auto has_cause = [&](const char* severity) {
    return std::ranges::count(explanation.causes(), severity, &admin::Problem::severity) != 0;
  };
  std::string health = explanation.volume().health();
  if (health == "healthy" && (has_cause("critical") || has_cause("warning"))) {
    health = "three copies, but its I/O is impaired";
  }
  std::vector<TableRow> rows{{"Health:", health},
                             {"Chain:", format_chain(explanation.volume())},
                             {"Reason:", explanation.reason()}};
  add_advice_rows(explanation.action(), explanation.command(), explanation.warning(), rows);
  if (health != kUnknownState) {
    rows.push_back({"I/O:", describe_io(explanation.io())});
  }
  for (const admin::Problem& cause : explanation.causes()) {
    rows.push_back({"Cause:", cause.reason()});
    add_advice_rows(cause.action(), cause.command(), cause.warning(), rows);
  }
  print_table(rows);
}

void add_explain_command(CLI::App& group) {
  const AdminCommand command(group, "explain", "Say why a volume is slow, stalled or waiting");
  command.add_argument("name", command.request->mutable_explain_volume()->mutable_name(),
                       kNameHelp);
  command.set_printer(print_explanation);
}

void add_confirm_command(CLI::App& group) {
  const AdminCommand command(
      group, "confirm",
      "Resume a stalled volume from a restarted server, without its missing members");
  auto* confirm = command.request->mutable_confirm_witness();
  command.add_argument("name", confirm->mutable_name(), kNameHelp);
  command.add_argument("server,--server", confirm->mutable_server(), "For example storage-3");
  command.app.add_flag_callback(
      "--accept-loss", [=] { confirm->set_accept_loss(true); },
      "Also if the server's disk may be an old copy, which loses the later writes");
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    context.report(response,
                   fmt::format("Volume {} resumes from {}", confirm->name(), confirm->server()));
    if (confirm->accept_loss()) {
      admin::Request query;
      query.mutable_show_volume()->set_name(confirm->name());
      const Result<admin::Response> shown = context.client.call(query);
      print_warning(shown ? shown->volume().data_loss() : shown.error().message);
    }
    return {};
  });
}

void print_salvage_report(const admin::Request& request, const admin::Response& response) {
  const admin::SalvageReport& report = response.salvage();
  std::vector<TableRow> rows{
      {"Remains:",
       fmt::format("{} on {}", format_size(report.remaining_bytes()), report.server())}};
  if (report.lost_write_count() != 0) {
    rows.push_back({"Lost:", fmt::format("{} at unknown offsets, at most {}",
                                         format_count(report.lost_write_count(), "write"),
                                         format_size(report.max_lost_bytes()))});
  }
  if (report.lacks_last_writes()) {
    rows.push_back(
        {"Lost:", "every write since that server left the chain or its disk was copied"});
  }
  if (!report.lost_snapshots().empty()) {
    rows.push_back({"Lost:", report.lost_snapshots() + "; a clone of a lost snapshot gets EIO"});
  }
  rows.push_back({"Effect:", "a block whose last write is lost reads as older data or as zeroes"});
  if (!report.divergent_servers().empty()) {
    rows.push_back({"Unused:", join_names(report.divergent_servers()) +
                                   ", whose history was discarded earlier"});
  }
  if (!report.unreachable_servers().empty()) {
    rows.push_back(
        {"Unreachable:", join_names(report.unreachable_servers()) + ", which may hold more"});
  }
  const std::string& name = request.salvage_volume().name();
  if (!report.applied()) {
    rows.push_back({"Result:", "nothing was changed; add --accept-loss to salvage " + name});
  } else if (report.needs_merge()) {
    rows.push_back({"Result:", "the replicas are being merged; `catena volume explain " + name +
                                   "` says whether to repeat the command"});
  } else {
    rows.push_back({"Result:", name + " is salvaged; check its file system before use"});
  }
  print_table(rows);
}

void add_salvage_command(CLI::App& group) {
  const AdminCommand command(
      group, "salvage", "Report what a volume has lost for good, and continue it from the rest");
  auto* salvage = command.request->mutable_salvage_volume();
  command.add_argument("name", salvage->mutable_name(), kNameHelp);
  command.app.add_flag_callback(
      "--accept-loss", [=] { salvage->set_accept_loss(true); },
      "Salvage it; without this flag the command only reports");
  command.app.add_flag_callback(
      "--force", [=] { salvage->set_force(true); }, "Also if an NBD client is connected");
  command.app.add_option("--server", *salvage->mutable_server(),
                         "Continue from this server's divergent replica, and discard the others");
  command.set_printer(print_salvage_report);
}

}  // namespace

void add_volume_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "volume", "Manage volumes");
  for (const auto add_command :
       {add_create_command, add_list_command, add_show_command, add_resize_command,
        add_update_command, add_rename_command, add_delete_command, add_ownership_commands,
        add_explain_command, add_confirm_command, add_salvage_command}) {
    add_command(group);
  }
}

}  // namespace catena
