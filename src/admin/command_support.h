#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "admin/message_json.h"
#include "command/command.h"

// What the files that define the admin commands share.
namespace catena {

struct CommandContext {
  // Prints `text` as a line, or with --json the result in `response`.
  void report(const admin::Response& response, const std::string& text) const;

  AdminClient& client;
  bool is_json = false;
  const ClusterConfig& cluster;
};

// A subcommand whose options fill in `request`.
struct AdminCommand {
  // Prints the response as text, or else as the JSON of the field that is set.
  using Printer = std::function<void(const admin::Request&, const admin::Response&)>;

  // Adds the subcommand with the flag --json.
  AdminCommand(CLI::App& parent, const std::string& name, const std::string& description);

  // Makes the command send `request` and print the response.
  void set_printer(Printer print, Duration timeout = AdminClient::kDefaultTimeout) const;
  // For a command that does more than that.
  void set_action(std::function<Status(const CommandContext&, admin::Request&)> action) const;

  void add_argument(const std::string& name, std::string* value,
                    const std::string& description) const;
  using Setter = std::function<void(std::uint64_t)>;
  CLI::Option* add_size_option(const std::string& name, Setter set_value,
                               const std::string& description) const;
  CLI::Option* add_count_option(const std::string& name, Setter set_value,
                                const std::string& description) const;

  CLI::App& app;
  std::shared_ptr<admin::Request> request = std::make_shared<admin::Request>();
};

void print_json(const Json& value);
// Prints one JSON array, with a line for each element.
class JsonListPrinter {
 public:
  void add_element(const google::protobuf::Message& message);
  void print() const;

 private:
  std::string text_;
};

using TableRow = std::vector<std::string>;
// Aligns the columns. Replaces control characters, so that no name can act on the terminal.
void print_table(const std::vector<TableRow>& rows);

// Prints `warning` on the standard error, unless it is empty.
void print_warning(const std::string& warning);

// Returns for example "1 volume" or "2 volumes".
std::string format_count(std::uint64_t count, std::string_view noun);
// Returns "-" for an empty list.
std::string join_names(const google::protobuf::RepeatedPtrField<std::string>& names);

// Returns for example "120 writes/s, 480 KiB/s, p99 1.2 ms".
std::string describe_io(const admin::IoStatistics& io);
// Adds an unlabeled row for each text that is not empty.
void add_advice_rows(const std::string& action, const std::string& command,
                     const std::string& warning, std::vector<TableRow>& rows);

void add_activity_commands(CLI::App& program);  // top, tenant usage, gateway remove
void add_volume_commands(CLI::App& program);
void add_snapshot_commands(CLI::App& program);  // Also volume clone and flatten.
void add_server_commands(CLI::App& program);
void add_tenant_commands(CLI::App& program);
void add_token_commands(CLI::App& program);
void add_backup_commands(CLI::App& program);
void add_recovery_commands(CLI::App& program);
void add_status_command(CLI::App& program);

}  // namespace catena
