#include "admin/snapshot_commands.h"

#include <fmt/chrono.h>

#include "admin/volume_options.h"
#include "base/assign_or_return.h"
#include "base/units.h"
#include "config/common/admin_operation.h"

namespace catena {
namespace {

// Adds the argument VOLUME@NAME, which sets the two names of `request`.
template <typename Request>
void add_snapshot_argument(const AdminCommand& command, Request* request) {
  const auto set_names = [request](const std::string& text) {
    const Result<SnapshotName> name = parse_snapshot_argument(text);
    if (!name) {
      throw CLI::ValidationError(name.error().message);
    }
    request->set_name(name->volume);
    request->set_snapshot(name->snapshot);
  };
  command.app.add_option_function<std::string>("VOLUME@NAME", set_names, "The snapshot")
      ->required();
}

// With the id, a retry cannot reach a later snapshot of that name.
template <typename Request>
Status add_snapshot_id(AdminClient& client, Request& request) {
  CATENA_ASSIGN_OR_RETURN(const admin::SnapshotList list, list_snapshots(client, request.name()));
  CATENA_ASSIGN_OR_RETURN(const admin::SnapshotInfo* snapshot,
                          find_listed_snapshot(list, {request.name(), request.snapshot()}));
  request.set_snapshot_id(snapshot->id());
  return {};
}

void add_create_command(CLI::App& group) {
  const AdminCommand command(group, "create",
                             "Take a snapshot of a volume, also while it is in use");
  auto* creation = command.request->mutable_create_snapshot();
  add_snapshot_argument(command, creation);
  command.set_printer([=](const auto&, const auto&) {
    fmt::print("Created snapshot {}\n",
               format_snapshot_name(creation->name(), creation->snapshot()));
  });
}

void add_list_command(CLI::App& group) {
  const AdminCommand command(group, "list", "List the snapshots of a volume, oldest first");
  auto* volume = command.request->mutable_list_snapshots();
  command.add_argument("volume", volume->mutable_name(), "Name of the volume");
  command.set_action([=](const CommandContext& context, admin::Request&) -> Status {
    CATENA_ASSIGN_OR_RETURN(const admin::SnapshotList list,
                            list_snapshots(context.client, volume->name()));
    JsonListPrinter json;
    std::vector<TableRow> rows{{"NAME", "ID", "CREATED", "SIZE", "USED", "CLONES", "STATE"}};
    for (const admin::SnapshotInfo& snapshot : list.snapshots()) {
      json.add_element(snapshot);
      rows.push_back({snapshot.name(), std::to_string(snapshot.id()),
                      fmt::format("{:%FT%TZ}",
                                  fmt::gmtime(static_cast<std::time_t>(snapshot.creation_time()))),
                      format_size(snapshot.size_bytes()), format_size(snapshot.used_bytes()),
                      std::to_string(snapshot.clone_count()), snapshot.state()});
    }
    context.is_json ? json.print() : print_table(rows);
    print_warning(list.warning());
    return {};
  });
}

void add_delete_command(CLI::App& group) {
  const AdminCommand command(group, "delete", "Delete a snapshot; its clones keep working");
  auto* deletion = command.request->mutable_delete_snapshot();
  add_snapshot_argument(command, deletion);
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_RETURN_IF_ERROR(add_snapshot_id(context.client, *deletion));
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    context.report(response, "Deleted snapshot " +
                                 format_snapshot_name(deletion->name(), deletion->snapshot()));
    return {};
  });
}

void add_revert_command(CLI::App& group) {
  const AdminCommand command(group, "revert", "Discard all writes to a volume since a snapshot");
  auto* revert = command.request->mutable_revert_snapshot();
  add_snapshot_argument(command, revert);
  command.app.add_flag_callback(
      "--force", [=] { revert->set_force(true); }, "Also if that deletes later snapshots");
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_RETURN_IF_ERROR(add_snapshot_id(context.client, *revert));
    CATENA_ASSIGN_OR_RETURN(const admin::Response response, context.client.call(request));
    const auto& deleted = response.reverted().deleted_snapshots();
    context.report(response,
                   fmt::format("Reverted volume {} to {}{}", revert->name(), revert->snapshot(),
                               deleted.empty() ? "" : ", and deleted " + join_names(deleted)));
    return {};
  });
}

void add_clone_command(CLI::App& group) {
  const AdminCommand command(group, "clone",
                             "Create writable volumes that share a snapshot's data");
  auto* clone = command.request->mutable_clone_volume();
  add_snapshot_argument(command, clone);
  command.add_argument("name", clone->mutable_new_name(), "Name of the new volume");
  command.add_size_option(
      "--size", [=](std::uint64_t value) { clone->set_size_bytes(value); },
      "Default and minimum: the snapshot's size");
  add_volume_count_option(command, clone);
  command.app.add_option("--tenant", *clone->mutable_tenant(), "Default: the snapshot's");
  add_limit_options(command, clone);
  command.set_action([=](const CommandContext& context, admin::Request& request) -> Status {
    CATENA_RETURN_IF_ERROR(add_snapshot_id(context.client, *clone));
    CATENA_ASSIGN_OR_RETURN(const admin::Response response,
                            context.client.call(request, get_creation_timeout(clone->count())));
    context.report(
        response, fmt::format("Created {} from {}", format_names(clone->new_name(), clone->count()),
                              format_snapshot_name(clone->name(), clone->snapshot())));
    return {};
  });
}

void add_flatten_command(CLI::App& group) {
  const AdminCommand command(group, "flatten",
                             "Copy what a clone inherits into it, so that it needs no parent");
  auto* volume = command.request->mutable_flatten_volume();
  command.add_argument("name", volume->mutable_name(), "Name of the clone");
  command.set_printer([=](const auto&, const admin::Response& response) {
    if (response.volume().flattening()) {
      fmt::print("Volume {0} is being flattened; `catena volume show {0}` says when it is done\n",
                 volume->name());
    } else {
      fmt::print("Volume {} is already flat\n", volume->name());
    }
  });
}

}  // namespace

Result<SnapshotName> parse_snapshot_argument(const std::string& text) {
  SnapshotName name = parse_snapshot_name(text);
  if (name.volume.empty() || name.snapshot.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid snapshot {}: expected VOLUME@NAME",
                      quote_text(text));
  }
  return name;
}

Result<admin::SnapshotList> list_snapshots(AdminClient& client, const std::string& volume) {
  admin::Request request;
  request.mutable_list_snapshots()->set_name(volume);
  CATENA_ASSIGN_OR_RETURN(const admin::Response response, client.call(request));
  return response.snapshot_list();
}

Result<const admin::SnapshotInfo*> find_listed_snapshot(const admin::SnapshotList& list,
                                                        const SnapshotName& name) {
  for (const admin::SnapshotInfo& snapshot : list.snapshots()) {
    if (snapshot.volume() == name.volume && snapshot.name() == name.snapshot) {
      return &snapshot;
    }
  }
  return make_error(ErrorCode::kNotFound, "snapshot {} does not exist",
                    quote_text(format_snapshot_name(name.volume, name.snapshot)));
}

void add_snapshot_commands(CLI::App& program) {
  CLI::App& group = get_command_group(program, "snapshot", "Manage the snapshots of volumes");
  for (const auto add_command :
       {add_create_command, add_list_command, add_delete_command, add_revert_command}) {
    add_command(group);
  }
  add_clone_command(get_command_group(program, "volume", ""));
  add_flatten_command(get_command_group(program, "volume", ""));
}

}  // namespace catena
