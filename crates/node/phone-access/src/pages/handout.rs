//! The sheet that residents take home. It must print on one page, of A4 or of Letter.
//!
//! Each `<b>` holds the chat page's own words for a button or a mark. The Spanish, Haitian Creole and Chinese are
//! model-translated.

use super::notices::document;

const STYLE: &str = "<style>@page{margin:12mm}h1,h2{margin:.3em 0;font-size:17pt}h3{margin:0;font-size:12pt}\
    main{display:grid;grid-template-columns:repeat(auto-fit,minmax(80mm,1fr));gap:3mm;text-align:left;font-size:10pt}\
    section{border:1px solid;border-radius:3mm;padding:3mm}p{margin:.45em 0 0}body>small{display:none}</style>";

/// A language, its title, its paragraphs and its small print.
const PARTS: [(&str, &str, [&str; 5], &str); 4] = [
    (
        "en",
        "When phones and internet are down",
        [
            "<u>Before the storm.</u> Add your county’s Harbor Reach site to your Home Screen, and open it there. \
             Add your family with <b>My card</b> and <b>Add a contact</b>.",
            "<u>Connect.</u> Go to a place with a Harbor Reach poster. Join its Wi-Fi, and stay on it even with no \
             internet. If you have no app, open the address below. That is less private.",
            "<u>Call for help.</u> Press <b>Emergency</b>, say where you are and what has happened, and press \
             <b>Send emergency text</b>. Until you see <b>Taken by a person</b>, try any other way to get help too.",
            "<u>Tell your family.</u> Press <b>I’m safe</b>, choose who, and press <b>Send</b>. A message is on \
             their phone once it says <b>Delivered</b>. That can take hours. With no card, press <b>Find someone</b>.",
            "<u>Keep the app on screen.</u> It gets answers and alerts only while it is open. On Android, install ntfy \
             before the storm, and here press <b>Settings</b> and <b>Ring when this page is closed</b>.",
        ],
        "A language model made the translations, and no person has checked them.",
    ),
    (
        "es",
        "Si no hay teléfono ni internet",
        [
            "<u>Antes de la tormenta.</u> Añada el sitio Harbor Reach de su condado a su pantalla de inicio y ábralo \
             allí. Añada a su familia con <b>Mi tarjeta</b> y <b>Añadir un contacto</b>.",
            "<u>Conéctese.</u> Vaya a un lugar con un cartel de Harbor Reach. Conéctese a su Wi-Fi y quédese aunque \
             no tenga internet. Si no tiene la aplicación, abra la dirección de abajo. Es menos privado.",
            "<u>Pida ayuda.</u> Pulse <b>Emergencia</b>, diga dónde está y qué pasó, y pulse \
             <b>Enviar texto de emergencia</b>. Hasta que vea <b>Tomada por una persona</b>, pida ayuda también por \
             otros medios.",
            "<u>Avise a su familia.</u> Pulse <b>Estoy bien</b>, elija a quién y pulse <b>Enviar</b>. El mensaje \
             llegó a su destino cuando dice <b>Entregado</b>. Puede tardar horas. Sin tarjeta, pulse <b>Buscar a alguien</b>.",
            "<u>Deje la aplicación en pantalla.</u> Solo recibe respuestas y alertas mientras está abierta. \
             En Android, instale ntfy antes de la tormenta y aquí pulse <b>Ajustes</b> y <b>Sonar con esta página cerrada</b>.",
        ],
        "Esta traducción la hizo un modelo de lenguaje (IA), y ninguna persona la ha revisado.",
    ),
    (
        "ht",
        "Lè pa gen telefòn ni entènèt",
        [
            "<u>Anvan tanpèt la.</u> Ajoute sit Harbor Reach konte ou a sou ekran dakèy ou, epi louvri l la. Ajoute \
             fanmi ou ak <b>Kat mwen</b> epi <b>Ajoute yon kontak</b>.",
            "<u>Konekte.</u> Ale yon kote ki gen afich Harbor Reach. Konekte sou Wi-Fi li, epi rete sou li menm si \
             pa gen entènèt. Si ou pa gen aplikasyon an, louvri adrès ki anba a. Sa mwens prive.",
            "<u>Mande sekou.</u> Peze <b>Ijans</b>, di kote ou ye ak sa k pase, epi peze <b>Voye mesaj ijans lan</b>. \
             Toutotan ou poko wè <b>Yon moun pran l</b>, eseye nenpòt lòt fason pou jwenn èd tou.",
            "<u>Bay fanmi ou nouvèl.</u> Peze <b>Mwen anfòm</b>, chwazi ki moun, epi peze <b>Voye</b>. Mesaj la sou \
             telefòn yo lè li make <b>Rive</b>. Sa ka pran plizyè èdtan. San kat, peze <b>Chèche yon moun</b>.",
            "<u>Kite aplikasyon an sou ekran an.</u> Se sèlman lè li louvri li resevwa repons ak alèt. \
             Sou Android, enstale ntfy anvan tanpèt la, epi isit la peze <b>Reglaj</b> ak <b>Sonnen lè paj sa a fèmen</b>.",
        ],
        "Se yon modèl lang (IA) ki fè tradiksyon sa a, epi okenn moun pa verifye l.",
    ),
    (
        "zh",
        "电话和互联网中断时",
        [
            "<u>风暴来临前：</u>把本县的 Harbor Reach 网站添加到主屏幕，再从主屏幕打开。用“<b>我的名片</b>”和\
             “<b>添加联系人</b>”添加家人。",
            "<u>连接：</u>前往贴有 Harbor Reach 海报的地点，连接那里的 Wi-Fi，即使没有互联网也保持连接。\
             如果没有应用，请打开下方地址，但私密性较低。",
            "<u>求助：</u>按“<b>紧急求助</b>”，写明您在哪里、发生了什么，再按“<b>发送紧急消息</b>”。\
             在看到“<b>已有人接手</b>”之前，请同时尝试其他求助方式。",
            "<u>向家人报平安：</u>按“<b>我平安</b>”，选择收件人，再按“<b>发送</b>”。\
             显示“<b>已送达</b>”时，消息才到了对方的手机上。这可能需要几个小时。没有名片时，请按“<b>寻人</b>”。",
            "<u>让应用保持在屏幕上：</u>只有应用打开时，才能收到回复和警报。Android 用户可在风暴前安装 ntfy，\
             再在这里按“<b>设置</b>”和“<b>页面关闭时也响铃</b>”。",
        ],
        "此译文由语言模型（AI）生成，未经人工校对。",
    ),
];

/// `address` is an IP address and a port, and so holds no markup.
pub fn handout(address: &str) -> String {
    let parts = PARTS.map(|(language, title, paragraphs, small_print)| {
        let paragraphs = paragraphs.join("<p>");
        format!(r#"<section lang="{language}"><h3>{title}</h3><p>{paragraphs}<p><small>{small_print}</small></section>"#)
    });
    document(&format!("{STYLE}<main>{}</main>", parts.concat()), address)
}
