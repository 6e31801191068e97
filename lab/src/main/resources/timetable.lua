-- Makes one connection of wrk send a file of requests in order, each when it is due, and then end.
-- Arguments: the file, when the first is due on the monotonic clock, and the gap, both in seconds.
-- Prints "answer", the milliseconds, and the status with the body, for each.
local ffi = require("ffi")
ffi.cdef([[
  struct timespec { long seconds, nanoseconds; };
  int clock_gettime(int clock, struct timespec *time);
]])
local MONOTONIC = 1
local time = ffi.new("struct timespec")
local requests, answered, first, gap, since = {}, 0

local function now()
  ffi.C.clock_gettime(MONOTONIC, time)
  return tonumber(time.seconds) + tonumber(time.nanoseconds) / 1e9
end

local function due()
  return first + answered * gap
end

function init(arguments)
  for line in io.lines(arguments[1]) do
    table.insert(requests, line)
  end
  first, gap = tonumber(arguments[2]), tonumber(arguments[3])
end

-- wrk waits whole milliseconds, so a request may leave a little early. Then it counts from there.
function delay()
  return math.max(0, math.floor((due() - now()) * 1e3))
end

function request()
  since = math.min(now(), due())
  local method, path, body = requests[answered + 1]:match("^(%S+) (%S+) ?(.*)$")
  return wrk.format(method, path, { Host = "localhost", ["Content-Type"] = "application/json" }, body)
end

function response(status, _, body)
  io.write("answer\t", (now() - since) * 1e3, "\t", status, " ", (body:gsub("\n", "\\n")), "\n")
  answered = answered + 1
  if answered == #requests then
    os.exit(0)
  end
end
