// The libraries that `deploy` edits. The test also minifies this module into bundle.js.

import { faker } from "@faker-js/faker/locale/base";
import { v4 as generateFastUuid } from "@lukeed/uuid";
import { v4 as generateSecureUuid } from "@lukeed/uuid/secure";
import { ObjectId } from "bson";
import { ObjectId as ObjectId6 } from "bson6";
import Chance from "chance";
import { faker as faker8 } from "faker8/locale/base";
import { hexoid } from "hexoid";
import hexoid1 from "hexoid1";
import hyperid from "hyperid";
import { customAlphabet, nanoid } from "nanoid";
import { nanoid as nanoid3 } from "nanoid3";
import { nanoid as nanoid5 } from "nanoid5";
import { uid } from "uid";
import { uid as generateSecureUid } from "uid/secure";
import uniqid from "uniqid";
import { v1 } from "uuid";
import uuid3 from "uuid3";
import * as uuid8 from "uuid8";
import * as uuid10 from "uuid10";
import * as uuid11 from "uuid11";
import { uuidv4 } from "uuidv7";
import xid from "xid-js";

const chance = new Chance();

// Each slice removes the time, which would hide a repeat.
export default {
  edited_bson: () => new ObjectId().toHexString().slice(8, 18),
  edited_bson6: () => new ObjectId6().toHexString().slice(8, 18),
  edited_cache_hyperid: hyperid(),
  edited_chance: () => chance.guid(),
  edited_faker: faker.string.uuid,
  edited_faker8: faker8.string.uuid,
  edited_lukeed_uuid: generateSecureUuid,
  edited_math_hexoid: hexoid(),
  edited_math_hexoid1: hexoid1(),
  edited_math_lukeed_uuid: generateFastUuid,
  edited_math_uid: () => uid(16),
  edited_nanoid: nanoid,
  edited_nanoid_alphabet: customAlphabet("0123456789"),
  edited_nanoid3: nanoid3,
  edited_nanoid5: nanoid5,
  edited_uid: generateSecureUid,
  edited_uniqid: () => uniqid().slice(0, -8),
  edited_uuid_v1: () => v1().slice(-12),
  edited_uuid3_v1: () => uuid3.v1().slice(-12),
  edited_uuid8_v1: () => uuid8.v1().slice(-12),
  edited_uuid8_v4: uuid8.v4,
  edited_uuid10_v1: () => uuid10.v1().slice(-12),
  edited_uuid11_v7: () => uuid11.v7().slice(-12),
  edited_uuidv7: uuidv4,
  edited_xid: () => xid.next().slice(7),
};
