-- Columns are named as in the JSON arguments, so that json_populate_record can read those.
create table depots (id text primary key, name text, city text, notice text, notes text);
create table shippers (id text primary key, name text, rating float8, notes text);
create table facilities (id text primary key, name text, city text, notes text);
create table drivers (id text primary key, name text, phone text, truck text, notes text);
create table teams (id text primary key, name text, trucks text[]);
create table offers (driver text, load text, bonus int, notes text, primary key (driver, load) include (bonus));
create table bookings (truck text, load text, "pickupAt" bigint, "deliverBy" bigint, notes text, primary key (truck, load));

-- The free space keeps updates within their page, where they change no index.
create table trucks (id text primary key, plate text, status text, "statusChangeCount" bigint, notes text) with (fillfactor = 80);

create table stops (id text primary key, truck text, facility text, "arriveBy" bigint, notes text);
create index on stops (truck, "arriveBy", id) include (facility);

create table checkpoints (
  truck text, "recordedAt" bigint, latitude float8, longitude float8, speed float8, telemetry text,
  primary key (truck, "recordedAt"));

create table loads (
  id text primary key, depot text, shipper text, destination text, rate int, "pickupAt" bigint, "deliverBy" bigint,
  notes text, state text, truck text);
create index on loads (depot, rate, id) where state = 'open';

create table "queueEntries" (driver text primary key, depot text, "arrivedAt" bigint, notes text);
create index on "queueEntries" (depot, "arrivedAt", driver);

-- Joins look these rows up by id, for which a hash index is faster than the primary key's B-tree.
create index on trucks using hash (id);
create index on facilities using hash (id);
create index on loads using hash (id);
create index on shippers using hash (id);
create index on drivers using hash (id);

-- Invalidation needs the depot of a row's old version.
alter table loads replica identity full;
alter table "queueEntries" replica identity full;
create publication invalidations for table
  checkpoints (truck, "recordedAt"), stops (id, truck), trucks (id), bookings (truck, load), loads, "queueEntries";

-- Mutations run at READ COMMITTED. Each first locks what it reads, so the order of commits is a serial order.
-- A load is locked before a truck's bookings.
create function lock_key(scope text, id text) returns void language sql
  return pg_advisory_xact_lock(hashtextextended(scope || id, 0));

create function set_status(arguments jsonb) returns json language plpgsql as $$
declare change_count bigint;
begin
  update trucks set status = arguments->>'status', "statusChangeCount" = "statusChangeCount" + 1
    where id = arguments->>'truck' returning "statusChangeCount" into change_count;
  return to_json(change_count);
end $$;

create function complete_stop(arguments jsonb) returns json language plpgsql as $$
declare stop_id text;
begin
  perform lock_key('stops', arguments->>'truck');
  update stops set "arriveBy" = "arriveBy" + 7 * 24 * 60 * 60
    where id = (select id from stops where truck = arguments->>'truck' order by "arriveBy", id limit 1)
    returning id into stop_id;
  return to_json(stop_id);
end $$;

create function claim_load(arguments jsonb) returns json language plpgsql as $$
declare claimed loads; truck_id text = arguments->>'truck';
begin
  select * into claimed from loads where id = arguments->>'load' for update;
  if claimed.state is distinct from 'open' then
    return '"unavailable"';
  end if;
  perform lock_key('bookings', truck_id);
  if exists (select from bookings where truck = truck_id and "pickupAt" < claimed."deliverBy" and claimed."pickupAt" < "deliverBy") then
    return '"truck_booked"';
  end if;
  insert into bookings values (truck_id, claimed.id, claimed."pickupAt", claimed."deliverBy", claimed.notes);
  update loads set state = 'claimed', truck = truck_id where id = claimed.id;
  return '"claimed"';
end $$;

create function post_load(arguments jsonb) returns json language plpgsql as $$
declare posted loads = jsonb_populate_record(null::loads, arguments || '{"state": "open", "truck": null}'); released_truck text;
begin
  select truck into released_truck from loads where id = posted.id for update;
  if released_truck is not null then
    perform lock_key('bookings', released_truck);
    delete from bookings where truck = released_truck and load = posted.id;
  end if;
  insert into loads select posted.* on conflict (id) do update
    set (id, depot, shipper, destination, rate, "pickupAt", "deliverBy", notes, state, truck) = row(excluded.*);
  return json_build_object('releasedTruck', released_truck);
end $$;

create function join_queue(arguments jsonb) returns json language plpgsql as $$
begin
  perform lock_key('queue', arguments->>'driver');
  insert into "queueEntries" select * from jsonb_populate_record(null::"queueEntries", arguments) on conflict do nothing;
  return to_json(found);
end $$;

create function leave_queue(arguments jsonb) returns json language plpgsql as $$
begin
  perform lock_key('queue', arguments->>'driver');
  delete from "queueEntries" where driver = arguments->>'driver';
  return to_json(found);
end $$;
